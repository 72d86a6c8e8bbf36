# The floors sum to exactly the capacity, unevenly over four shards, beside a flood.
cluster: {shards: 4, gateways: 2, workers: 8, workers_per_process: 4, slots: 8, capacity_rps: 100, service_time_ms: 65}

tenants:
  - {name: assured, count: 5, zipf: 1.5, floor_rps: 800, rate_rps: 900, output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}}
  - {name: flood, count: 2, rate_rps: 1000, output_tokens: *interactive}

phases:
  - {name: warm-up, duration: 2s}
  - {name: full, duration: 5s}
  - name: leader-kill
    duration: 4s
    faults: [{at: 1300ms, action: kill, target: control-leader, duration: 1s}]
