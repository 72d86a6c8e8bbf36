# The learner answers in 17 ms of a 20 ms budget, so it is never avoided.
cluster: {gateways: 1, workers: 2, slots: 128, capacity_rps: 1000, service_time_ms: 40, arguments: {guard: [--learner-budget, 20ms]}}
limits: {learner_budget: 20ms}
tenants:
  - {name: assured, floor_rps: 1000, rate_rps: 200}
phases:
  - {name: fast, duration: 6s}
  - {name: slow, duration: 8s, faults: [{action: set, target: learners, value: delay=17ms, duration: 8s}]}
