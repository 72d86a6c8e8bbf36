# The learner answers in 17 ms, so it is never avoided.
cluster: {gateways: 1, workers: 2, slots: 128, capacity_rps: 1000, service_time_ms: 40}
limits: {learner_budget: 20ms}
tenants:
  - {name: assured, floor_rps: 1000, rate_rps: 200}
phases:
  - {name: fast, duration: 6s}
  - {name: slow, duration: 8s, faults: [{action: set, target: learners, value: delay=17ms, duration: 8s}]}
