# A rolling restart, then every node dies at once and the guards find torn tails.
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
  - name: rolling
    duration: 7s
    faults:
      - {at: 300ms, action: stop, target: guard-1, duration: 200ms}
      - {at: 2200ms, action: stop, target: guard-2, duration: 200ms}
      - {at: 4100ms, action: stop, target: guard-3, duration: 200ms}
      - {at: 5500ms, action: stop, target: gateway-1, duration: 200ms}
      - {at: 6000ms, action: stop, target: worker-1, duration: 200ms}
  - name: crash
    duration: 7s
    faults:
      - {at: 1400ms, action: damage, target: guards, value: tear, files: "*/hot/*.wal", serial: true, duration: 100ms}
      - {at: 1400ms, action: kill, target: gateways, duration: 100ms}
      - {at: 1400ms, action: kill, target: workers, duration: 100ms}
      - {at: 1400ms, action: kill, target: learners, duration: 100ms}
