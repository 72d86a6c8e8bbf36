# A third of the workers and gateways die at once, with the shard leader. Later they are cut off.
cluster: {gateways: 3, workers: 3, slots: 8, capacity_rps: 100, service_time_ms: 30}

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
      - {at: 1300ms, action: kill, target: workers, fraction: 0.34, duration: 5s}
      - {at: 1300ms, action: kill, target: gateways, fraction: 0.34, duration: 5s}
      - {at: 1300ms, action: kill, target: shard-leader, duration: 2s}
  - name: partition
    duration: 8s
    faults:
      - {at: 950ms, action: partition, target: workers, fraction: 0.34, value: both, duration: 5s}
      - {at: 950ms, action: partition, target: gateways, fraction: 0.34, value: both, duration: 5s}
