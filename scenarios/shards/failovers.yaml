# The control group and each shard fail over while workers die, into a shortfall and out of it.
cluster: {guards: 3, shards: 3, gateways: 2, workers: 8, slots: 8, capacity_rps: 100, service_time_ms: 40}

tenants:
  - name: assured
    count: 6
    zipf: 0.7
    floor_rps: 400
    rate_rps: 420
    retries: 3
    shares: &shares {stream: 0.1, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.05, probe: 0.01}
  - {name: hobby, count: 6, rate_rps: 300, retries: 1, shares: *shares}

phases:
  - name: worker-loss
    duration: 8s
    faults:
      - {at: 1100ms, action: kill, target: workers, count: 2, duration: 4s}
      - {at: 1700ms, action: kill, target: control-leader, duration: 1s}
      - {at: 5300ms, action: pause, target: shard-leader, shard: 1, duration: 1500ms}
  - name: shortfall
    duration: 12s
    faults:
      - {at: 1200ms, action: kill, target: workers, count: 5, duration: 6s}
      - {at: 2400ms, action: pause, target: control-leader, duration: 1500ms}
      - {at: 7300ms, action: kill, target: shard-leader, shard: 2, duration: 1s}
