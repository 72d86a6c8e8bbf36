# Every guard of one cell is killed, and later paused. The other cells' tenants keep every promise, also on that cell's gateways.
cluster: {guards: 9, shards: 3, gateways: 6, workers: 24, slots: 8, capacity_rps: 100, service_time_ms: 40}

tenants:
  - {name: assured, count: 9, floor_rps: 450, rate_rps: 405, retries: 2, output_tokens: {median: 14, sigma: 0.4, max: 48}, shares: &shares {stream: 0.05, lookup: 0.02}}
  - {name: best-effort, count: 9, rate_rps: 150, retries: 1, shares: *shares}

phases:
  - {name: steady, duration: 6s}
  - name: kill
    duration: 10s
    faults:
      - {at: 300ms, action: kill, target: guard-4, duration: 4s}
      - {at: 300ms, action: kill, target: guard-5, duration: 4s}
      - {at: 300ms, action: kill, target: guard-6, duration: 4s}
  - name: pause
    duration: 8s
    faults:
      - {at: 2300ms, action: pause, target: guard-4, duration: 4s}
      - {at: 2300ms, action: pause, target: guard-5, duration: 4s}
      - {at: 2300ms, action: pause, target: guard-6, duration: 4s}
