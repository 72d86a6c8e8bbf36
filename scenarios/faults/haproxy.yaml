# All clients come through the shipped HAProxy configuration. One gateway is starved, and then all are.
cluster: {gateways: 3, workers: 4, slots: 8, capacity_rps: 100, service_time_ms: 40}
client: {balancer: haproxy}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 150
    rate_rps: 150
    retries: 3
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.1, conflict: 0.01}
  - {name: hobby, count: 4, rate_rps: 100, retries: 1, shares: *shares}

phases:
  - {name: onset, duration: 2s, faults: [{action: starve, value: 0.8, target: gateway-1, duration: 5s}]}
  - {name: one-starved, duration: 3s}
  - name: all-starved
    duration: 3s
    faults:
      - {action: starve, value: 0.5, target: gateway-1, duration: 3s}
      - {action: starve, value: 0.5, target: gateway-2, duration: 3s}
      - {action: starve, value: 0.5, target: gateway-3, duration: 3s}
