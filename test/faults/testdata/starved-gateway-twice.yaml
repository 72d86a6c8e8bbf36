# starved-gateway.yaml with its 6 s in two parts. The gateway cannot read every header meanwhile, so its backlog grows.
# Each part ends before a request can be too old for a leader, however slow the processor is.
cluster: {gateways: 2, workers: 64, workers_per_process: 16, slots: 8, capacity_rps: 100, service_time_ms: 40, arguments: {gateway: [--gomaxprocs, "1"]}}
limits: {max_lag: 1m}
tenants:
  - {name: assured, count: 4, floor_rps: 2400, rate_rps: 2000}
  - {name: best-effort, count: 8, rate_rps: 4000}
phases:
  - {name: first, duration: 6s, faults: [{at: 1s, action: starve, value: 0.9, target: gateway-1, duration: 3s}]}
  - {name: second, duration: 5s, faults: [{at: 1s, action: starve, value: 0.9, target: gateway-1, duration: 3s}]}
