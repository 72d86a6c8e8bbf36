# Each kind of node fault in turn, at a light load: guards, a gateway, a shortfall of workers and a lost majority.
cluster: {gateways: 3, workers: 6, slots: 8, capacity_rps: 100, service_time_ms: 30}

tenants:
  - name: assured
    count: 4
    zipf: 1
    floor_rps: 300
    rate_rps: 300
    retries: 3
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.05, conflict: 0.01, probe: 0.01}
  - name: hobby
    count: 6
    rate_rps: 200
    retries: 1
    output_tokens: {median: 16, sigma: 1, max: 1000}
    shares: {<<: *shares, cancel: 0.02}

phases:
  - name: guards
    duration: 12s
    faults:
      - {at: 1300ms, action: pause, target: shard-leader, duration: 2s}
      - {at: 4600ms, action: wipe, target: shard-follower, duration: 1s}
      - {at: 9900ms, action: kill, target: control-leader, duration: 1s}
  - name: gateways
    duration: 10s
    faults:
      - {at: 1200ms, action: kill, target: gateway-1, duration: 2s}
      - {at: 4500ms, action: pause, target: gateway-2, duration: 3s}
      - {at: 8100ms, action: stop, target: gateway-3, duration: 1s}
  - name: workers
    duration: 12s
    faults:
      - {at: 400ms, action: pause, target: worker-1, duration: 3s}
      - {at: 4200ms, action: set, target: worker-2, value: hang, duration: 3s}
      - {at: 8700ms, action: set, target: worker-3, value: slow=5, duration: 3s}
  - name: shortfall
    duration: 12s
    faults:
      - {at: 1500ms, action: kill, target: workers, count: 4, duration: 7s}
  - name: no-majority
    duration: 10s
    faults:
      - {at: 1400ms, action: kill, target: guards, count: 2, duration: 3s}
