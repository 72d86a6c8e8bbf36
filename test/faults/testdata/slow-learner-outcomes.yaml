# The learner answers in 300 ms, so a call is always open.
cluster: {gateways: 1, workers: 2, slots: 128, capacity_rps: 1000, service_time_ms: 40}
limits: {learner_budget: 900ms}
tenants:
  - {name: assured, floor_rps: 200, rate_rps: 50, deadline_ms: 3000}
phases:
  - {name: slow, duration: 5s, faults: [{action: set, target: learners, value: delay=300ms, duration: 5s}]}
