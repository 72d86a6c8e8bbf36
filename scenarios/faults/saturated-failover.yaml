# The load of saturated-machine.yaml, which fills two cores, while leaders fail. All tenants share the generator's connections.
cluster: {gateways: 4, workers: 16, workers_per_process: 8, slots: 64, capacity_rps: 1500, service_time_ms: 20}
limits: {max_lag: 1m}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 4000
    rate_rps: 4000
    retries: 1
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.1, conflict: 0.01}
  - {name: hobby, count: 4, rate_rps: 12000, retries: 1, shares: *shares}

phases:
  - name: busy
    duration: 12s
    faults:
      - {at: 1300ms, action: kill, target: shard-leader, duration: 1s}
      - {at: 4950ms, action: pause, target: shard-leader, duration: 1s}
      - {at: 8600ms, action: partition, target: shard-leader, value: both, duration: 1s}
