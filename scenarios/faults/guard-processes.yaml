# Leaders and followers of both groups are killed, paused and stopped.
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
    duration: 6s
    faults:
      - {at: 300ms, action: kill, target: shard-leader, duration: 500ms}
      - {at: 2950ms, action: kill, target: control-leader, duration: 500ms}
      - {at: 5100ms, action: kill, target: shard-follower, duration: 300ms}
  - name: pause
    duration: 6s
    faults:
      - {at: 990ms, action: pause, target: shard-leader, duration: 1200ms}
      - {at: 3010ms, action: pause, target: control-leader, duration: 1200ms}
      - {at: 5000ms, action: pause, target: control-follower, duration: 500ms}
  - name: stop
    duration: 3s
    faults:
      - {at: 600ms, action: stop, target: shard-leader, duration: 500ms}
