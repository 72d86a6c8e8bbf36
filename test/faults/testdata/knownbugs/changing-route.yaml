# The workers always reach exactly one of 7 guards, which changes every 4.4 s.
cluster: {guards: 7, gateways: 1, workers: 6, slots: 8, capacity_rps: 20, service_time_ms: 30}
tenants: [{name: assured, count: 2, floor_rps: 110, rate_rps: 10}]
phases:
  - name: routes
    duration: 44s
    faults:
      - {at: 3500ms, action: partition, target: workers, value: both, from: [guard-1, guard-3, guard-4, guard-5, guard-6, guard-7], duration: 4390ms}
      - {at: 7900ms, action: partition, target: workers, value: both, from: [guard-2, guard-3, guard-4, guard-5, guard-6, guard-7], duration: 4390ms}
      - {at: 12300ms, action: partition, target: workers, value: both, from: [guard-1, guard-3, guard-4, guard-5, guard-6, guard-7], duration: 4390ms}
      - {at: 16700ms, action: partition, target: workers, value: both, from: [guard-1, guard-2, guard-3, guard-5, guard-6, guard-7], duration: 4390ms}
      - {at: 21100ms, action: partition, target: workers, value: both, from: [guard-1, guard-3, guard-4, guard-5, guard-6, guard-7], duration: 4390ms}
      - {at: 25500ms, action: partition, target: workers, value: both, from: [guard-1, guard-2, guard-3, guard-4, guard-5, guard-6], duration: 4390ms}
      - {at: 29900ms, action: partition, target: workers, value: both, from: [guard-1, guard-2, guard-3, guard-4, guard-5, guard-7], duration: 4390ms}
      - {at: 34300ms, action: partition, target: workers, value: both, from: [guard-1, guard-2, guard-4, guard-5, guard-6, guard-7], duration: 4390ms}
