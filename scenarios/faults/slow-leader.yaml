# The shard leader loses 70% of its time, in pauses of milliseconds. Leadership must move, and stay away.
cluster: {gateways: 2, workers: 32, slots: 8, capacity_rps: 100, service_time_ms: 40}

tenants:
  - {name: assured, count: 2, floor_rps: 1000, rate_rps: 900}
  - {name: best-effort, count: 2, rate_rps: 600}

phases:
  - {name: before, duration: 3s}
  - {name: slow-1, duration: 4s, faults: [{at: 500ms, action: starve, value: 0.7, target: shard-leader, duration: 3s}]}
  - {name: slow-2, duration: 4s, faults: [{at: 500ms, action: starve, value: 0.7, target: shard-leader, duration: 3s}]}
