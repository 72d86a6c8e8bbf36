# contract-flood.yaml with a decision timeout that a host's steal does not use up. A flood that reached the leader
# would still exceed it. HTTP/2 keeps the waiting requests from exhausting the descriptors.
cluster: {gateways: 4, workers: 32, workers_per_process: 16, slots: 16, capacity_rps: 200, service_time_ms: 20, arguments: {guard: [--gomaxprocs, "1"], gateway: [--gomaxprocs, "1", --decision-timeout, 4s]}}
client: {generators: 2, protocol: http2, timeout: 20s, drain: 30s}
limits: {max_lag: 1m, decision_timeout: 4s}
tenants:
  - {name: assured, count: 3, floor_rps: 900, rate_rps: 900}
  - {name: excess, count: 4, floor_rps: 400, rate_rps: 24000}
phases:
  - {name: starved, duration: 8s, faults: [{at: 1s, action: starve, value: 0.8, target: guards, duration: 6s}]}
