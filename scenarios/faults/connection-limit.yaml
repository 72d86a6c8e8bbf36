# Best-effort requests would need more connections than the gateways allow, while slots are free.
cluster: {gateways: 2, workers: 16, workers_per_process: 8, slots: 64, capacity_rps: 300, service_time_ms: 100, arguments: {gateway: [--max-connections, "150"]}}

tenants:
  - {name: assured, count: 2, floor_rps: 300, rate_rps: 300, retries: 2, shares: &shares {stream: 0.3, async: 0.05, duplicate: 0.03, lookup: 0.05, replay: 0.05}}
  - {name: hobby, count: 2, rate_rps: 3500, retries: 1, shares: *shares}

phases:
  - {name: over, duration: 6s}
  - {name: after, duration: 2s, load: {hobby: 0.1}}
