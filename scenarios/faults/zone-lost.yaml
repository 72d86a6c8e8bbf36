# Each of three zones is lost in turn, with its guard, gateway and workers: killed, cut off, then paused.
# Two zones have 1.25 times the floors, so every floor and deadline must hold.
cluster: {zones: 3, gateways: 3, workers: 6, slots: 8, capacity_rps: 100, service_time_ms: 30}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 320
    rate_rps: 320
    retries: 3
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, lookup: 0.05, replay: 0.1}
  - {name: hobby, count: 4, rate_rps: 100, retries: 3, shares: *shares}

phases:
  - name: kill
    duration: 8s
    faults: [{at: 1300ms, action: kill, target: zone-a, duration: 4s, serial: true}]
  - name: partition
    duration: 8s
    faults: [{at: 950ms, action: partition, target: zone-b, value: both, duration: 4s, serial: true}]
  - name: pause
    duration: 8s
    faults: [{at: 1500ms, action: pause, target: zone-c, duration: 4s, serial: true}]
