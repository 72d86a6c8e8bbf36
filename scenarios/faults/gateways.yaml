# Gateways are killed and paused with requests at every step, and their clients retry on other gateways.
cluster: {gateways: 3, workers: 3, slots: 8, capacity_rps: 100, service_time_ms: 30}
client: {timeout: 2s}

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
    duration: 4s
    faults:
      - {at: 300ms, action: kill, target: gateway-1, duration: 500ms}
      - {at: 1950ms, action: kill, target: gateway-2, duration: 500ms}
      - {at: 3010ms, action: stop, target: gateway-3, duration: 500ms}
  - name: pause
    duration: 9s
    faults:
      - {at: 600ms, action: pause, target: gateway-1, duration: 7s}
      - {at: 3100ms, action: kill, target: shard-leader, duration: 500ms}
