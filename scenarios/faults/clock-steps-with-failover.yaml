# Most wall clocks step back by seconds and later forward by ten minutes, while leaders fail.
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
  - name: backward
    duration: 8s
    faults:
      - {at: 1300ms, action: set, target: guards, count: 2, value: clock-offset=-5s, duration: 6s}
      - {at: 2950ms, action: pause, target: control-leader, duration: 1s}
      - {at: 5600ms, action: pause, target: shard-leader, duration: 1s}
  - name: forward
    duration: 8s
    faults:
      - {at: 1700ms, action: set, target: guards, value: clock-offset=10m}
      - {at: 4200ms, action: pause, target: control-leader, duration: 1s}
