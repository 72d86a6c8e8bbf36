# Every request is duplicated or disconnected, then replayed or sent with another body, across failovers.
# Most IDs have left memory by their replay.
cluster:
  gateways: 3
  workers: 3
  slots: 8
  capacity_rps: 100
  service_time_ms: 30
  arguments:
    guard: [--request-ids-in-memory, "1"]

tenants:
  - {name: assured, count: 2, floor_rps: 60, rate_rps: 50, retries: 10, shares: &shares {duplicate: 0.6, disconnect: 0.4, replay: 0.7, conflict: 0.3, probe: 0.2}}
  - {name: hobby, rate_rps: 30, retries: 10, retry_overloaded: true, ids: uuidv7, shares: *shares}

phases:
  - name: retries
    duration: 6s
    faults:
      - {at: 1300ms, action: kill, target: shard-leader, duration: 500ms}
      - {at: 2500ms, action: kill, target: gateway-1, duration: 500ms}
      - {at: 4050ms, action: pause, target: shard-leader, duration: 1s}
