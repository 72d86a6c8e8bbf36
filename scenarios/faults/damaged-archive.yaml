# The request ID archive is damaged or removed, on a stopped guard and under a running leader.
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
  - name: stopped
    duration: 8s
    faults:
      - {at: 300ms, action: damage, target: shard-leader, value: flip, files: "shard-0-ids/current/*.run", serial: true, duration: 100ms}
      - {at: 2900ms, action: damage, target: shard-follower, value: remove, files: "shard-0-ids", serial: true, duration: 100ms}
      - {at: 5500ms, action: damage, target: shard-leader, value: truncate, files: "shard-0-ids/current/manifest", serial: true, duration: 100ms}
  - name: running
    duration: 7s
    faults:
      - {at: 700ms, action: damage-live, target: shard-leader, value: remove, files: "shard-0-ids/current", serial: true, duration: 2s}
      - {at: 3700ms, action: damage-live, target: shard-leader, value: truncate, files: "shard-0-ids/current/*.run", serial: true, duration: 1s}
