# One tenant floods one of four shards while the floors of the others are idle. The floors then step to their full
# rate, and light tenants join on every shard. With shards: 1 it is the reference.
cluster: {shards: 4, gateways: 2, workers: 32, workers_per_process: 16, slots: 8, capacity_rps: 100, service_time_ms: 65, arguments: {worker: [--cancel-delay, 20ms]}}

tenants:
  - {name: assured, count: 3, zipf: 1, floor_rps: 1600, rate_rps: 1600, output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}}
  - {name: flood, rate_rps: 6000, output_tokens: *interactive}
  - {name: light, count: 12, rate_rps: 120, output_tokens: *interactive}

phases:
  - {name: warm-up, duration: 2s, load: {assured: 0, light: 0}}
  - {name: one-shard, duration: 5s, load: {assured: 0, light: 0}}
  - {name: floors, duration: 8s}
