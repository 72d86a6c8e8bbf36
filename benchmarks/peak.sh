#!/bin/sh
# Usage: peak.sh PHASE_SECONDS SHARE [BENCH_FLAG...]. Runs corvane.yaml with phases of that length, while cpusteal takes
# SHARE of each core (0 for none), and prints a summary. See README.md.
set -eu
cd "$(dirname "$0")/.."
phase_seconds=$1 share=$2
shift 2
directory=$(mktemp -d)
sed "s/duration: 20s/duration: ${phase_seconds}s/; s/at: 10s/at: $((phase_seconds / 2))s/; s/duration: 10s}/duration: $((phase_seconds / 2))s}/" \
	scenarios/corvane.yaml >"$directory/corvane.yaml"
set -- bin/floorguard bench --scenario "$directory/corvane.yaml" --output "$directory/run" "$@"
[ "$share" = 0 ] || set -- bin/cpusteal --share "$share" "$@"
if "$@" >"$directory/report" 2>&1; then
	trap 'rm -rf "$directory"' EXIT
else
	trap 'echo "The run did not pass; its files are in $directory"' EXIT
fi
grep -E '^(Completed|Missed|On time|  worst tenant|Added|  longest stall|  late, of|Send lag|CPU|Steal.*gateway|Void|P.* (FAIL|violation)|corvane: [A-Z])' \
	"$directory/report" | tr -s ' ' | cut -c 1-130
