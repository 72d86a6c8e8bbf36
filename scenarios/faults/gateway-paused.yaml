# A gateway is paused with requests at every step, and resumes 45 s later, after a failover.
# Its clients time out and retry on other gateways.
cluster: {gateways: 3, workers: 3, slots: 8, capacity_rps: 100, service_time_ms: 30}
client: {timeout: 2s}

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
  - name: paused
    duration: 50s
    faults:
      - {at: 2300ms, action: pause, target: gateway-1, duration: 45s}
      - {at: 20000ms, action: kill, target: shard-leader, duration: 1s}
  - name: after
    duration: 4s
