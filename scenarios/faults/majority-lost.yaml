# Two of three guards are lost for 3 s: killed, then partitioned from each other.
cluster: {gateways: 2, workers: 3, slots: 8, capacity_rps: 100, service_time_ms: 30}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 120
    rate_rps: 120
    retries: 3
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.1, conflict: 0.01}
  - {name: hobby, count: 4, rate_rps: 60, retries: 3, shares: *shares}

phases:
  - name: kill
    duration: 8s
    faults:
      - {at: 1400ms, action: kill, target: guards, count: 2, duration: 3s}
  - name: partition
    duration: 9s
    faults:
      - {at: 700ms, action: partition, target: guard-1, value: both, from: [guards], duration: 3s}
      - {at: 700ms, action: partition, target: guard-2, value: both, from: [guards], duration: 3s}
