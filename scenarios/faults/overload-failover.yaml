# Best-effort tenants offer five times the capacity and retry every refusal, while leaders fail.
cluster: {gateways: 2, workers: 3, slots: 2, capacity_rps: 40, service_time_ms: 40}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 60
    burst: 10
    rate_rps: 70
    retries: 3
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.1, conflict: 0.01}
  - {name: hobby, count: 4, rate_rps: 600, retries: 3, retry_overloaded: true, shares: *shares}

phases:
  - name: overload
    duration: 11s
    faults:
      - {at: 1300ms, action: kill, target: shard-leader, duration: 500ms}
      - {at: 3950ms, action: pause, target: shard-leader, duration: 1s}
      - {at: 6600ms, action: partition, target: shard-leader, value: both, duration: 1s}
      - {at: 9200ms, action: kill, target: control-leader, duration: 500ms}
