# Shard 0 loses two of its three guards under overload. The other shards keep their floors and deadlines, and
# take over its slots: useful work stays the same.
cluster: {guards: 9, shards: 3, gateways: 2, workers: 16, workers_per_process: 8, slots: 8, capacity_rps: 100, service_time_ms: 65}

tenants:
  - {name: assured, count: 6, floor_rps: 780, rate_rps: 780, output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}}
  - {name: flood, count: 3, rate_rps: 3000, output_tokens: *interactive}

phases:
  - {name: warm-up, duration: 2s}
  - {name: before, duration: 4s}
  - name: failure
    duration: 2s
    faults:
      - {at: 300ms, action: kill, target: guard-1, duration: 7s}
      - {at: 300ms, action: kill, target: guard-2, duration: 7s}
  - {name: outage, duration: 5s}
  - {name: recovery, duration: 4s}
  - {name: after, duration: 3s}
