# A tenth of one gateway machine's load in corvane-machines.yaml, with a step to five times the peak.
cluster: {gateways: 1, workers: 12, workers_per_process: 1, slots: 8, capacity_rps: 100, service_time_ms: 40, arguments: {gateway: [--max-connections, "2960"]}}
client: {timeout: 30s, drain: 5s, generators: 1, connections: 4}
tenants:
  - {name: assured, count: 4, floor_rps: 300, rate_rps: 230, retries: 2}
  - {name: best-effort, count: 20, rate_rps: 230, retries: 1}
phases:
  - {name: peak, duration: 4s}
  - {name: x5, duration: 10s, load: {best-effort: 9}}
  - {name: recovery, duration: 5s}
  - {name: after-5, duration: 5s}
  - {name: after-10, duration: 5s}
  - {name: after-15, duration: 10s}
