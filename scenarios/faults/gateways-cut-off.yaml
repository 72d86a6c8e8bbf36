# Half the gateways lose every guard under overload, and then the shard leader dies.
cluster: {gateways: 4, workers: 2, slots: 2, capacity_rps: 40, service_time_ms: 40}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 40
    burst: 6
    rate_rps: 80
    retries: 1
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.1, conflict: 0.01}
  - {name: hobby, count: 4, rate_rps: 200, retries: 1, shares: *shares}

phases:
  - name: cut-off
    duration: 7s
    faults:
      - {at: 700ms, action: partition, target: gateways, fraction: 0.5, value: both, from: [guards], duration: 4s}
      - {at: 2400ms, action: kill, target: shard-leader, duration: 1s}
