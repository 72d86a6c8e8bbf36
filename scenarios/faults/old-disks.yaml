# Guards return with an empty or an old disk, also while another replica is down or behind.
cluster:
  gateways: 2
  workers: 3
  slots: 8
  capacity_rps: 100
  service_time_ms: 30
  arguments:
    guard: [--segment-bytes, "65536", --request-ids-in-memory, "50"]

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
  - name: backup
    duration: 3s
    faults:
      - {at: 300ms, action: backup, target: guard-1, duration: 1ms}
      - {at: 1300ms, action: backup, target: guard-2, duration: 1ms}
      - {at: 2300ms, action: backup, target: guard-3, duration: 1ms}
  - name: alone
    duration: 8s
    faults:
      - {at: 400ms, action: rollback, target: shard-leader, value: data, serial: true, duration: 100ms}
      - {at: 2950ms, action: rollback, target: shard-leader, value: machine, serial: true, duration: 100ms}
      - {at: 5600ms, action: wipe, target: shard-leader, serial: true, duration: 100ms}
  - name: another-down
    duration: 6s
    faults:
      - {at: 500ms, action: kill, target: guard-2, duration: 2500ms}
      - {at: 1500ms, action: rollback, target: guard-1, value: machine, serial: true, duration: 100ms}
  - name: another-behind
    duration: 7s
    faults:
      - {at: 200ms, action: partition, target: guard-3, value: both, duration: 3s}
      - {at: 2100ms, action: wipe, target: guard-2, serial: true, duration: 100ms}
