# Followers of both groups are killed, paused and cut off, and their disks stall and fill up.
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
  - name: control
    duration: 9s
    faults:
      - {at: 250ms, action: kill, target: control-follower, duration: 1s}
      - {at: 3100ms, action: partition, target: control-follower, value: both, duration: 1s}
      - {at: 5950ms, action: set, target: control-follower, value: disk-stall, duration: 1s}
      - {at: 7600ms, action: set, target: control-follower, value: disk-full, duration: 1s}
  - name: shard
    duration: 9s
    faults:
      - {at: 900ms, action: pause, target: shard-follower, duration: 1s}
      - {at: 3020ms, action: partition, target: shard-follower, value: inbound, duration: 1s}
      - {at: 5500ms, action: partition, target: shard-follower, value: outbound, duration: 1s}
      - {at: 7750ms, action: set, target: shard-follower, value: disk-full, duration: 1s}
