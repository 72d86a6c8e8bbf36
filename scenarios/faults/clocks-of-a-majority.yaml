# The wall clocks of all guards step forward by 5 s and back.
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
  - name: steps
    duration: 14s
    faults:
      - {at: 2300ms, action: set, target: guards, value: clock-offset=5s, duration: 5s}
