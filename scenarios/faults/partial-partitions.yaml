# Some links fail while every node keeps a route. The checker excuses nothing but the last phase.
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
  - name: gateways
    duration: 6s
    faults:
      - {at: 300ms, action: partition, target: shard-leader, value: both, from: [gateway-1], duration: 2500ms}
      - {at: 3900ms, action: partition, target: shard-leader, value: outbound, from: [gateways], duration: 1500ms}
  - name: workers
    duration: 5s
    faults:
      - {at: 100ms, action: partition, target: control-leader, value: both, from: [workers], duration: 3500ms}
  - name: guards
    duration: 7s
    faults:
      - {at: 700ms, action: partition, target: shard-leader, value: both, from: [shard-follower], duration: 2500ms}
      - {at: 4200ms, action: partition, target: control-leader, value: both, from: [guards], duration: 2s}
  - name: gateway-to-worker
    duration: 4s
    faults:
      - {at: 500ms, action: partition, target: worker-1, value: both, from: [gateway-2], duration: 2500ms}
