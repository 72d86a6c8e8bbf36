# The shard's leader is paused again and again, for longer each time. That must not raise the failure timeout until requests are late.
cluster: {gateways: 2, workers: 4, slots: 16, capacity_rps: 200, service_time_ms: 40}
tenants:
  - {name: assured, count: 2, floor_rps: 400, rate_rps: 360}
phases:
  - name: pauses
    duration: 12s
    faults:
      - {at: 1000ms, action: pause, target: shard-leader, duration: 80ms}
      - {at: 1800ms, action: pause, target: shard-leader, duration: 100ms}
      - {at: 2600ms, action: pause, target: shard-leader, duration: 130ms}
      - {at: 3400ms, action: pause, target: shard-leader, duration: 160ms}
      - {at: 4200ms, action: pause, target: shard-leader, duration: 200ms}
      - {at: 5000ms, action: pause, target: shard-leader, duration: 240ms}
      - {at: 5800ms, action: pause, target: shard-leader, duration: 280ms}
      - {at: 6600ms, action: pause, target: shard-leader, duration: 320ms}
      - {at: 7400ms, action: pause, target: shard-leader, duration: 360ms}
      - {at: 8200ms, action: pause, target: shard-leader, duration: 360ms}
      - {at: 9000ms, action: pause, target: shard-leader, duration: 360ms}
      - {at: 9800ms, action: pause, target: shard-leader, duration: 360ms}
