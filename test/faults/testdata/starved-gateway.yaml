# One of two gateways loses 90% of its time, as on a machine whose host withholds its cores. Its clients stay on it.
cluster: {gateways: 2, workers: 64, workers_per_process: 16, slots: 8, capacity_rps: 100, service_time_ms: 40, arguments: {gateway: [--gomaxprocs, "1"]}}
limits: {max_lag: 1m}
tenants:
  - {name: assured, count: 4, floor_rps: 2400, rate_rps: 2000}
  - {name: best-effort, count: 8, rate_rps: 4000}
phases:
  - {name: starved, duration: 8s, faults: [{at: 1s, action: starve, value: 0.9, target: gateway-1, duration: 6s}]}
