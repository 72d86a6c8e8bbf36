# Five guards lose two at a time.
cluster:
  guards: 5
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
  - name: two
    duration: 14s
    faults:
      - {at: 300ms, action: kill, target: shard-leader, duration: 2s}
      - {at: 1200ms, action: pause, target: shard-leader, duration: 1s}
      - {at: 4950ms, action: partition, target: shard-leader, value: both, duration: 2s}
      - {at: 5600ms, action: set, target: shard-leader, value: disk-stall, duration: 1s}
      - {at: 9300ms, action: wipe, target: guard-1, duration: 200ms}
      - {at: 9300ms, action: wipe, target: guard-2, duration: 200ms}
