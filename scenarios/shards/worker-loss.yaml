# Each shard owns about two workers, so the loss of a worker falls on one allotment. Capacity stays 1.25 times the floors.
cluster: {shards: 4, gateways: 2, workers: 8, slots: 16, capacity_rps: 200, service_time_ms: 65}

tenants:
  - {name: assured, count: 4, floor_rps: 800, rate_rps: 800, retries: 2, output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}}
  - {name: flood, count: 4, rate_rps: 2000, output_tokens: *interactive}

phases:
  - {name: before, duration: 3s}
  - name: kill
    duration: 6s
    faults: [{at: 700ms, action: kill, target: workers, count: 3, duration: 3s}]
  - name: pause
    duration: 6s
    faults: [{at: 1400ms, action: pause, target: workers, count: 2, duration: 3s}]
