#!/usr/bin/env bash
# Usage: run.sh [GUARDS [SHARDS [WORKERS]]]
# Measures the guards' CPU with one connection for each worker, and then pauses the control group's voters for 2 s.
# It needs bin/floorguard and bin/heartbeats.
set -u
guard_count=${1:-24} shard_count=${2:-8} worker_count=${3:-20000} workers_per_emulator=800
directory=$(mktemp -d)
bin/floorguard dev --dir "$directory/cluster" --guards "$guard_count" --shards "$shard_count" --gateways 1 --workers 1 \
	>"$directory/dev.log" 2>&1 &
dev_pid=$! emulator_pids=()
trap 'kill "${emulator_pids[@]}" $dev_pid; wait; rm -rf "$directory"' EXIT
cluster=$directory/cluster/cluster.json
until bin/floorguard status --cluster "$cluster" >/dev/null 2>&1; do
	kill -0 $dev_pid || { cat "$directory/dev.log"; exit 1; }
	sleep 0.5
done
for index in $(seq $((worker_count / workers_per_emulator))); do
	GOMAXPROCS=1 bin/heartbeats -cluster "$cluster" -workers $workers_per_emulator -ramp 25s >"$directory/emulator-$index.log" &
	emulator_pids+=($!)
done

get_guard_pid() { cat "$directory/cluster/guard-$1/node.pid"; }
list_cpu_ticks() {
	for guard in $(seq "$guard_count"); do awk '{print $14 + $15}' "/proc/$(get_guard_pid "$guard")/stat"; done
}
# measure_phase NAME SECONDS prints the guards' cores, and the sums of the emulators' counts.
measure_phase() {
	local start before
	start=$(date +%s) before=$(list_cpu_ticks)
	sleep "$2"
	paste <(echo "$before") <(list_cpu_ticks) | awk -v seconds="$2" '{print ($2 - $1) / 100 / seconds}' | sort -n |
		awk -v name="$1" '{cores[NR] = $1; sum += $1}
			END {printf "%s: guard cores sum %.2f median %.2f max %.2f;", name, sum, cores[int((NR + 1) / 2)], cores[NR]}'
	cat "$directory"/emulator-*.log | awk -v start="$start" -v seconds="$2" '$1 > start && $1 <= start + seconds {
			answers += $3; handshakes += $5; open[$1] += $7; lost += $9 }
		END { for (second in open) if (open[second] > peak) peak = open[second]
			printf " answers/s %d handshakes %d peak connections %d lost leases %d\n", answers / seconds, handshakes, peak, lost }'
}

measure_phase start 30
measure_phase steady 8
voters=$(bin/floorguard status --cluster "$cluster" --json |
	jq -r '.control.replicas[] | select(.state == "voter") | .name | ltrimstr("guard-")')
voter_pids=$(for guard in $voters; do get_guard_pid "$guard"; done)
kill -STOP $voter_pids
(sleep 2 && kill -CONT $voter_pids) &
measure_phase outage 8
measure_phase after 5
