# Every guard loses 80% of its time. That suffices for the floors, but four contracts send 60 times theirs.
cluster: {gateways: 4, workers: 32, workers_per_process: 16, slots: 16, capacity_rps: 200, service_time_ms: 20, arguments: {guard: [--gomaxprocs, "1"]}}
client: {generators: 2, timeout: 2s, drain: 10s}
limits: {max_lag: 1m}
tenants:
  - {name: assured, count: 3, floor_rps: 900, rate_rps: 900}
  - {name: excess, count: 4, floor_rps: 400, rate_rps: 24000}
phases:
  - {name: starved, duration: 8s, faults: [{at: 1s, action: starve, value: 0.8, target: guards, duration: 6s}]}
