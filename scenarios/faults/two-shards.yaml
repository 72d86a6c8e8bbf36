# Two shards on four guards: leader faults, a shortfall during a partition, and a wiped guard.
cluster:
  guards: 4
  shards: 2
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
  - name: leaders
    duration: 8s
    faults:
      - {at: 300ms, action: kill, target: shard-leader, duration: 500ms}
      - {at: 2950ms, action: pause, target: shard-leader, shard: 1, duration: 1s}
      - {at: 5600ms, action: partition, target: control-leader, value: both, duration: 1s}
  - name: shortfall
    duration: 9s
    faults:
      - {at: 400ms, action: kill, target: workers, count: 2, duration: 6s}
      - {at: 1300ms, action: partition, target: shard-leader, shard: 1, value: both, duration: 2s}
  - name: wipe
    duration: 4s
    faults:
      - {at: 700ms, action: wipe, target: shard-leader, shard: 1, duration: 200ms}
