#!/bin/sh
# Usage: compare.sh [ROUNDS]. Alternates each peer with the product; see README.md.
set -eu
cd "$(dirname "$0")/.."
go build -o bin/ ./cmd/floorguard ./benchmarks/...
for round in $(seq "${1:-3}"); do
	echo "== round $round"
	bin/peers redis
	for version in 4 7; do
		bin/decisions --rate "${RATE:-180000}" --uuid "$version"
	done
	bin/peers nginx floorguard
done
for fault in kill pause partition disk-stall; do
	bin/floorguard bench --scenario "scenarios/faults/failover-$fault.yaml"
done
bin/peers etcd
bin/peers --election-timeout 100ms etcd
