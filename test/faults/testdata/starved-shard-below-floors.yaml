# starved-shard.yaml with a rate that is 6 standard deviations below each floor, so that every request is in-floor.
cluster: {gateways: 4, workers: 32, workers_per_process: 16, slots: 64, capacity_rps: 1500, service_time_ms: 20, arguments: {guard: [--gomaxprocs, "1"]}}
client: {generators: 2, timeout: 1s, drain: 10s}
limits: {max_lag: 1m}
tenants:
  - {name: assured, count: 3, floor_rps: 9000, rate_rps: 8000}
phases:
  - {name: starved, duration: 6s, faults: [{at: 1s, action: starve, value: 0.95, target: guards, duration: 4s}]}
