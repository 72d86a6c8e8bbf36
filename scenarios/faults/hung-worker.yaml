# A worker stops generating but keeps its heartbeats, while the others are busy.
cluster: {gateways: 2, workers: 3, slots: 4, capacity_rps: 100, service_time_ms: 30}
limits: {request_timeout: 5s}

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
  - name: hang
    duration: 4s
    faults:
      - {at: 700ms, action: set, target: worker-1, value: hang}
  - name: hung
    duration: 8s
