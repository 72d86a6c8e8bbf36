# The wall clocks of all guards step forward by 40 minutes while tickets are open.
cluster: {gateways: 2, workers: 3, slots: 16, capacity_rps: 100, service_time_ms: 100}
tenants:
  - {name: assured, count: 3, floor_rps: 120, rate_rps: 120}
phases:
  - {name: step, duration: 8s, faults: [{at: 2300ms, action: set, target: guards, value: clock-offset=40m}]}
