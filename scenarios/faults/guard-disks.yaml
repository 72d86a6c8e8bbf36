# Disks of leaders and followers stall and fill up.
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
  - name: stall
    duration: 6s
    faults:
      - {at: 300ms, action: set, target: shard-leader, value: disk-stall, duration: 1500ms}
      - {at: 2950ms, action: set, target: control-leader, value: disk-stall, duration: 1500ms}
      - {at: 5000ms, action: set, target: shard-follower, value: disk-stall, duration: 700ms}
  - name: full
    duration: 6s
    faults:
      - {at: 600ms, action: set, target: shard-leader, value: disk-full, duration: 1500ms}
      - {at: 3020ms, action: set, target: control-leader, value: disk-full, duration: 1500ms}
