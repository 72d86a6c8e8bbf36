#!/bin/bash
# Usage: unshare -n run.sh BINARY_DIRECTORY OUTPUT_DIRECTORY, as root. BINARY_DIRECTORY has floorguard and machines.
# Runs scenario.yaml in eight network namespaces. The gateway's passes 11,000 packets/s in both directions together,
# with a queue of 40,000 for the clients' packets. It prints the clients' totals for each second.
set -eu
binaries=$1 output=$2 scenario=$(dirname "$0")/scenario.yaml
mkdir "$output"
holders=() launchers=()
trap 'kill "${holders[@]}"' EXIT
ip link add br0 type bridge
ip link set br0 up
for index in $(seq 8); do
	unshare -n sleep 300 &
	holders[index]=$!
	until [ "$(readlink /proc/$!/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; do sleep 0.01; done
	ip link add "v$index" type veth peer name eth0 netns $!
	ip link set "v$index" master br0 up
	nsenter -t $! -n sh -c "ip link set lo up; ip addr add 10.9.0.$index/24 dev eth0; ip link set eth0 up
		echo 65535 > /proc/sys/net/core/somaxconn"
done

# The overhead makes every packet count as about 60 KB, so a limit on bytes is one on packets.
kbits=$((11000 * 60300 * 8 / 1000)) bursts="burst 3000000 cburst 3000000 quantum 70000"
ip link add limit type ifb
ip link set limit up
tc -batch - <<END
qdisc add dev limit root handle 1: stab overhead 60000 htb default 20
class add dev limit parent 1: classid 1:1 htb rate ${kbits}kbit $bursts
class add dev limit parent 1:1 classid 1:10 htb rate $((kbits / 2))kbit ceil ${kbits}kbit prio 0 $bursts
class add dev limit parent 1:1 classid 1:20 htb rate 1000kbit ceil ${kbits}kbit prio 1 $bursts
qdisc add dev limit parent 1:10 pfifo limit 1000
qdisc add dev limit parent 1:20 pfifo limit 40000
qdisc add dev v2 clsact
filter add dev v2 ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev limit
filter add dev v2 egress protocol ip u32 match u32 0 0 action mirred egress redirect dev limit
END
for address in 10.9.0.{1,3,4}; do
	for direction in src dst; do
		tc filter add dev limit parent 1: protocol ip u32 match ip $direction "$address/32" flowid 1:10
	done
done

for index in $(seq 8); do
	nsenter -t "${holders[index]}" -n "$binaries/machines" --host "10.9.0.$index" --coordinator 10.9.0.1 \
		--guards 10.9.0.1,10.9.0.3,10.9.0.4 --workers 10.9.0.1 --gateways 10.9.0.2 --load "$(seq -s, -f 10.9.0.%g 5 8)" \
		--floorguard "$binaries/floorguard" --scenario "$scenario" --work-dir "$output/work-$index" --output "$output/$index" \
		--timeout 55s --skip-check > "$output/$index.log" 2>&1 &
	launchers+=($!)
done
wait "${launchers[@]}" || true # A collapsed run ends at --timeout.
echo "second completed open"
awk '$4 == "offered" { completed[$1 + 0] += $7; open[$1 + 0] += $13 }
	END { for (second = 1; second in open; second++) print second, completed[second], open[second] }' "$output"/[5-8]/run/run.txt
