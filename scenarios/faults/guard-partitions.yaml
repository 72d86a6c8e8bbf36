# Leaders are cut off from everything, in both directions and in each alone.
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
  - name: shard
    duration: 8s
    faults:
      - {at: 200ms, action: partition, target: shard-leader, value: both, duration: 1s}
      - {at: 2970ms, action: partition, target: shard-leader, value: inbound, duration: 1s}
      - {at: 5600ms, action: partition, target: shard-leader, value: outbound, duration: 1s}
  - name: control
    duration: 10s
    faults:
      - {at: 400ms, action: partition, target: control-leader, value: both, duration: 2500ms}
      - {at: 4020ms, action: partition, target: control-leader, value: inbound, duration: 1s}
      - {at: 6800ms, action: partition, target: control-leader, value: outbound, duration: 1s}
      - {at: 8900ms, action: partition, target: shard-follower, value: both, duration: 800ms}
