# A load beyond what two cores can serve, with no fault. The generator falls behind, so only P1 to P6 apply.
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
    duration: 30s
