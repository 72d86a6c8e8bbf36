# A second cell is added under load. It takes half of the gateways and of the tenants, while the clients keep their gateways.
cluster: {guards: 6, shards: 1, zones: 3, gateways: 4, workers: 24, slots: 8, capacity_rps: 100, service_time_ms: 40}

tenants:
  - name: assured
    count: 8
    zipf: 1
    floor_rps: 600
    rate_rps: 600
    retries: 2
    output_tokens: {median: 14, sigma: 0.4, max: 48}
    shares: &shares {stream: 0.05, async: 0.02, duplicate: 0.02, disconnect: 0.01, lookup: 0.02, replay: 0.02}
  - {name: best-effort, count: 12, zipf: 0.8, rate_rps: 400, retries: 1, shares: *shares}

phases:
  - {name: one-cell, duration: 4s}
  - name: addition
    duration: 10s
    faults: [{at: 300ms, action: add-cell, target: "guard-4,guard-5,guard-6", shard: 1}]
  - {name: two-cells, duration: 6s}
