# Capacity is exactly the sum of the floors, then falls below it and returns.
cluster: {gateways: 2, workers: 3, slots: 8, capacity_rps: 50, service_time_ms: 30}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 150
    burst: 13
    rate_rps: 170
    retries: 3
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.1, conflict: 0.01}
  - {name: hobby, count: 4, rate_rps: 30, retries: 3, shares: *shares}

phases:
  - name: equal
    duration: 5s
    load: {hobby: 1}
    faults:
      - {at: 2300ms, action: kill, target: shard-leader, duration: 500ms}
  - name: below
    duration: 7s
    faults:
      - {at: 300ms, action: kill, target: worker-1, duration: 6s}
      - {at: 3700ms, action: kill, target: control-leader, duration: 500ms}
  - name: back
    duration: 5s
