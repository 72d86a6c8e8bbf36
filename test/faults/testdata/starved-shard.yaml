# Every guard loses 95% of its time, so the shard is offered more than its leader can decide.
cluster: {gateways: 4, workers: 32, workers_per_process: 16, slots: 64, capacity_rps: 1500, service_time_ms: 20, arguments: {guard: [--gomaxprocs, "1"]}}
client: {generators: 2, timeout: 1s, drain: 10s}
limits: {max_lag: 1m}
tenants:
  - {name: assured, count: 3, floor_rps: 9000, rate_rps: 9000}
phases:
  - {name: starved, duration: 8s, faults: [{at: 1s, action: starve, value: 0.95, target: guards, duration: 6s}]}
  - {name: recovered, duration: 3s}
