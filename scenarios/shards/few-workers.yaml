# Eight shards share two workers.
cluster: {shards: 8, gateways: 2, workers: 2, slots: 8, capacity_rps: 100, service_time_ms: 65}

tenants:
  - {name: assured, count: 8, zipf: 1, floor_rps: 100, burst: 5, rate_rps: 100, output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}}
  - {name: flood, count: 8, rate_rps: 400, output_tokens: *interactive}

phases:
  - {name: warm-up, duration: 2s}
  - {name: overload, duration: 12s}
