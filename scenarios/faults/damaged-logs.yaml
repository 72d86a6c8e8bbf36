# Torn tails, lost writes, bit flips and truncation in hot files, snapshots and sealed segments of both groups.
# Small segments make the run reach snapshots.
cluster:
  gateways: 2
  workers: 3
  slots: 8
  capacity_rps: 100
  service_time_ms: 30
  arguments:
    guard: [--segment-bytes, "65536", --request-ids-in-memory, "50"]

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 120
    rate_rps: 120
    retries: 3
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.1, conflict: 0.01}
  - {name: hobby, count: 4, rate_rps: 60, retries: 3, shares: *shares}

phases:
  - name: warm-up
    duration: 3s
  - name: hot
    duration: 10s
    faults:
      - {at: 300ms, action: damage, target: shard-leader, value: tear, files: "*/hot/*.wal", serial: true, duration: 100ms}
      - {at: 2900ms, action: damage, target: shard-leader, value: zero-tail, files: "*/hot/*.wal", serial: true, duration: 100ms}
      - {at: 5500ms, action: damage, target: control-leader, value: flip, files: "*/hot/*.wal", serial: true, duration: 100ms}
      - {at: 8000ms, action: damage, target: shard-follower, value: truncate, files: "*/hot/*.wal", serial: true, duration: 100ms}
  - name: snapshots
    duration: 5s
    faults:
      - {at: 600ms, action: damage, target: shard-leader, value: flip, files: "*/snapshots/*.snap", serial: true, duration: 100ms}
      - {at: 3100ms, action: damage, target: shard-follower, value: truncate, files: "*/snapshots/*.snap", serial: true, duration: 100ms}
  - name: sealed
    duration: 5s
    faults:
      - {at: 700ms, action: damage, target: shard-leader, value: flip, files: "*/sealed/*.seg", serial: true, duration: 100ms}
      - {at: 3200ms, action: damage, target: guard-1, value: truncate, files: "*/snapshots/*.snap", serial: true, duration: 100ms}
