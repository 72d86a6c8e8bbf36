# The learner answers in 17 ms, so it is never avoided. Each tenant's former shard is busy with the other.
cluster: {shards: 2, gateways: 1, workers: 2, slots: 128, capacity_rps: 1000, service_time_ms: 40}
limits: {learner_budget: 20ms}
tenants:
  - {name: assured, count: 2, ids: uuidv4, floor_rps: 500, rate_rps: 200}
phases:
  - name: moves
    duration: 6s
    faults:
      - {at: 500ms, action: move, target: assured-1, shard: 0}
      - {at: 1500ms, action: move, target: assured-2, shard: 1}
      - {at: 2500ms, action: move, target: assured-1, shard: 1}
      - {at: 3500ms, action: move, target: assured-2, shard: 0}
    load: {assured: 0.1}
  - {name: fast, duration: 6s}
  - {name: slow, duration: 8s, faults: [{action: set, target: learners, value: delay=17ms, duration: 8s}]}
