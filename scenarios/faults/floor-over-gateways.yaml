# Tenants offer five times their floors, spread over 8 gateways or through one.
cluster: {gateways: 8, workers: 2, slots: 8, capacity_rps: 100, service_time_ms: 30}

tenants:
  - {name: spread, floor_rps: 30, rate_rps: 150}
  - {name: pinned, floor_rps: 30, rate_rps: 150, gateways: 1}
  - {name: small, floor_rps: 3, rate_rps: 15}

phases:
  - name: offer
    duration: 3s
