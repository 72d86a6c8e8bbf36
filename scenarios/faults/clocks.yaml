# Wall clocks step by seconds on leaders, followers and gateways, one guard at a time.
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
  - name: guards
    duration: 9s
    faults:
      - {at: 300ms, action: set, target: control-leader, value: clock-offset=5s, duration: 2s}
      - {at: 2900ms, action: set, target: shard-leader, value: clock-offset=-5s, duration: 2s}
      - {at: 5500ms, action: set, target: guard-2, value: clock-offset=3s, duration: 3s}
      - {at: 6400ms, action: kill, target: guard-1, duration: 300ms}
  - name: gateways
    duration: 3s
    faults:
      - {at: 200ms, action: set, target: gateway-1, value: clock-offset=4s, duration: 2s}
      - {at: 700ms, action: set, target: gateway-2, value: clock-offset=-4s, duration: 2s}
