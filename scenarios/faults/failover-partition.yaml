# T3: 20 trials, 50 ms apart in the window. Each phase's longest stall is one trial.
cluster: {gateways: 4, workers: 4, slots: 32, capacity_rps: 1000, service_time_ms: 10}

tenants:
  - {name: assured, count: 4, zipf: 1, floor_rps: 1000, rate_rps: 1000, arrivals: {process: uniform}}
  - {name: hobby, count: 4, rate_rps: 500}

phases:
  - name: warm-up
    duration: 2s
  - {name: trial-1, duration: 4s, faults: [{at: 1000ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-2, duration: 4s, faults: [{at: 1050ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-3, duration: 4s, faults: [{at: 1100ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-4, duration: 4s, faults: [{at: 1150ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-5, duration: 4s, faults: [{at: 1200ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-6, duration: 4s, faults: [{at: 1250ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-7, duration: 4s, faults: [{at: 1300ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-8, duration: 4s, faults: [{at: 1350ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-9, duration: 4s, faults: [{at: 1400ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-10, duration: 4s, faults: [{at: 1450ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-11, duration: 4s, faults: [{at: 1500ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-12, duration: 4s, faults: [{at: 1550ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-13, duration: 4s, faults: [{at: 1600ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-14, duration: 4s, faults: [{at: 1650ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-15, duration: 4s, faults: [{at: 1700ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-16, duration: 4s, faults: [{at: 1750ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-17, duration: 4s, faults: [{at: 1800ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-18, duration: 4s, faults: [{at: 1850ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-19, duration: 4s, faults: [{at: 1900ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
  - {name: trial-20, duration: 4s, faults: [{at: 1950ms, action: partition, target: shard-leader, value: both, duration: 1s}]}
