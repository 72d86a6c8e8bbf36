#!/bin/bash
# Runs one machine's part of the black-box check. See ../README.md.
set -euo pipefail

usage="usage: node.sh RUN_DIR init SHARD_COUNT
       node.sh RUN_DIR NAME DATA_DIR LOG_DIR COMMAND [ARGUMENT...]
RUN_DIR has the executables floorguard and blackbox, and the file hosts with a line 'NAME HOST' for each node and for witness.
On a node:      start SCALE | restart | inject-faults FILE
On the witness: start SCALE | setup | load DURATION | check | report ID PHASE [KIND NODES]"

get_host() { awk -v name="$1" '$1 == name { print $2 }' "$run_dir/hosts"; }

# Prints the nodes whose names match the pattern $1, each in the printf format $2, separated by commas.
join_hosts() { awk -v pattern="$1" -v format="$2\n" '$1 ~ pattern { printf format, $2 }' "$run_dir/hosts" | paste -sd,; }

run_command() { "$run_dir/floorguard" "$@" --cluster "$run_dir/cluster/cluster.json"; }

init_cluster() {
	local flags=()
	for guard in guard-1 guard-2 guard-3; do flags+=(--guard "$guard=$(get_host $guard):7000"); done
	"$run_dir/floorguard" init --dir "$run_dir/cluster" --shards "$1" "${flags[@]}" >/dev/null
}

# Starts this machine's process in the background. The slots and capacities are those of Plan.SetScale.
start_process() {
	local scale guards role=${name%-*} credentials flags listen_host=0.0.0.0
	scale=$(<"$log_dir/scale")
	guards=$(join_hosts ^guard %s:7000)
	credentials=$role
	if [[ $host == 127.* ]]; then listen_host=$host; fi
	case $role in
	witness)
		"$run_dir/blackbox" backend --record-dir "$data_dir" --listen "$listen_host:8000" >>"$log_dir/$name.log" 2>&1 &
		echo $! >"$log_dir/pid"
		return
		;;
	guard)
		credentials=$name
		flags=(guard --data-dir "$data_dir" --listen "$listen_host:7000" --admin-listen "$listen_host:7001" --peers "$guards"
			--learners "$(get_host learner):7300" --request-ids-in-memory 16384 --segment-bytes 1048576)
		;;
	gateway) flags=(gateway --listen "$listen_host:8080" --guards "$guards" --allow-plaintext) ;;
	learner) flags=(learner --listen "$listen_host:7300" --enable-fault-injection) ;;
	spare | exact | long)
		local -A slots=([spare]=4 [exact]=2 [long]=24) capacity_rps=([spare]=50 [exact]=15 [long]=6)
		credentials=worker
		flags=(worker --data-dir "$data_dir" --listen "$listen_host:7200" --advertise "$host:7200" --guards "$guards"
			--backend "$witness_url" --model "$role"
			--slots $((slots[$role] * scale)) --capacity-rps $((capacity_rps[$role] * scale)))
		;;
	esac
	"$run_dir/floorguard" "${flags[@]}" --name "$name" --credentials "$run_dir/cluster/$credentials/credentials" \
		--ops-listen "$listen_host:9100" >>"$log_dir/$name.log" 2>&1 &
	echo $! >"$log_dir/pid"
	disown
}

# Repeats a command for up to 30 s. A timeout is logged and does not end the script, because each fault needs its end event.
wait_until() {
	local deadline=$((SECONDS + 30))
	until "$@" >/dev/null 2>&1; do
		if ((SECONDS > deadline)); then
			echo "TIMEOUT after 30 s: $*" >&2
			return
		fi
		sleep 0.02
	done
}

is_ready() { curl -sf -m 1 "http://$(get_host "$1"):9100/readyz"; }

has_exited() { ! grep -q '^State:\s*[^Z[:space:]]' "/proc/$1/status"; }

is_leader() { [[ $(curl -s -m 1 "http://$host:9100/metrics") == *"floorguard_is_leader{group=\"$1\"} 1"* ]]; }

# Posts the event ID PHASE [KIND NODES]. The phase end first waits until NODES are ready.
report_event() {
	local nodes=${4:-}
	if [[ $2 == end ]]; then
		for node in ${nodes//,/ }; do
			if [[ $node != majority ]]; then wait_until is_ready "${node#withdrawn-}"; fi
		done
	fi
	curl -sS -m 5 "$witness_url/fault-events" -d "id=$1" -d "phase=$2" --data-urlencode "kind=${3:-}" -d "nodes=$nodes"
}

put_fault() { curl -sSf -m 1 -X PUT "http://$host:9100/fault" -d "$1" >/dev/null; }

# Applies the fault KIND to this machine's process for SECONDS, and reports it under ID.
inject_fault() {
	local id=$1 kind=$2 seconds=$3 pid reported_name=$name
	pid=$(<"$log_dir/pid")
	if [[ $name =~ ^(spare|long) && $kind =~ ^(term|drain)$ ]]; then reported_name=withdrawn-$name; fi
	report_event "$id" begin "$kind" "$reported_name"
	case $kind in
	kill | wipe) kill -KILL "$pid" && wait_until has_exited "$pid" ;;
	term) kill -TERM "$pid" && wait_until has_exited "$pid" ;;
	pause) kill -STOP "$pid" ;;
	drain) run_command worker drain "$name" --wait || echo "FAILED: drain $name" >&2 ;;
	*) put_fault "$kind" ;;
	esac
	if [[ $kind == wipe ]]; then rm -rf "$data_dir"; fi
	report_event "$id" effective
	sleep "$seconds"
	report_event "$id" undo
	case $kind in
	kill | wipe | term) start_process ;;
	pause) kill -CONT "$pid" ;;
	drain) run_command worker undrain "$name" ;;
	*) put_fault none ;;
	esac
	report_event "$id" end "$kind" "$reported_name"
}

# Injects each kind of learner fault for 150 ms, $1 times, in a seeded random order. The kind none is the placebo.
run_learner_trials() {
	local kinds=(none kill pause hang refuse-all) trial index kind
	RANDOM=1
	for ((trial = 0; trial < $1; trial++)); do
		local remaining=("${kinds[@]}")
		while ((${#remaining[@]} > 0)); do
			index=$((RANDOM % ${#remaining[@]}))
			kind=${remaining[index]}
			remaining=("${remaining[@]:0:index}" "${remaining[@]:index+1}")
			sleep 0.5 # The circuit breaker's cooldown of up to 250 ms, and then the control period.
			inject_fault "learner-$trial-$kind" "$kind" 0.15
		done
	done
}

sleep_until() { sleep "$(awk -v time="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (time > now ? time - now : 0) }')"; }

# Injects this machine's faults from the schedule in the file $1. Offsets count from now.
inject_faults() {
	local start=$EPOCHREALTIME offset target kind amount time
	while read -r offset target kind amount <&3; do
		if [[ $target != "$name" && ! ($target == leader:* && $name == guard-*) ]]; then continue; fi
		time=$((${start%.*} + offset)).${start#*.}
		if [[ $target == leader:* ]]; then
			# All guards read their role 1 s before the fault, so that the leader's successor does not inject it too.
			sleep_until "$((${time%.*} - 1)).${time#*.}"
			if ! is_leader "${target#leader:}"; then continue; fi
		fi
		sleep_until "$time"
		if [[ $kind == trials ]]; then run_learner_trials "$amount"; else inject_fault "$name-$offset" "$kind" "$amount"; fi
	done 3< <(grep '^[0-9]' "$1")
}

run_step() { "$run_dir/blackbox" "$@" --record-dir "$data_dir"; }

if (($# == 3)) && [[ $2 == init ]]; then
	run_dir=$1
	init_cluster "$3"
	exit
elif (($# < 5)); then
	echo "$usage" >&2
	exit 2
fi
run_dir=$1 name=$2 data_dir=$3 log_dir=$4 command=$5
shift 5
host=$(get_host "$name")
witness_url=http://$(get_host witness):8000
case $command in
start)
	mkdir -p "$log_dir" "$data_dir"
	echo "$1" >"$log_dir/scale"
	if [[ $name == guard-* ]]; then cp -a "$run_dir/cluster/$name/data/." "$data_dir" && sync -f "$data_dir"; fi
	start_process
	if [[ $name != witness ]]; then wait_until is_ready "$name"; fi
	;;
restart) start_process ;;
inject-faults) inject_faults "$1" ;;
setup)
	run_step setup --scale "$(<"$log_dir/scale")" --floorguard "$run_dir/floorguard" --cluster "$run_dir/cluster/cluster.json" \
		--gateways "$(join_hosts ^gateway http://%s:8080)" --guard-ops "$(join_hosts ^guard http://%s:9100)"
	;;
load) run_step load --duration "$1" ;;
check) run_step collect && run_step check ;;
report) report_event "$@" ;;
*)
	echo "$usage" >&2
	exit 2
	;;
esac
