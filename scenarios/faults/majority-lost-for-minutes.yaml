# Two of three guards are lost for two minutes, and a worker and a gateway die meanwhile.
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
  - name: outage
    duration: 124s
    faults:
      - {at: 1400ms, action: kill, target: guards, count: 2, duration: 2m}
      - {at: 30000ms, action: kill, target: worker-1, duration: 80s}
      - {at: 60000ms, action: kill, target: gateway-1, duration: 50s}
  - name: after
    duration: 8s
