# Clients disconnect before the first token, midway and near the end of a stream.
cluster: {gateways: 2, workers: 3, slots: 8, capacity_rps: 100, service_time_ms: 30}

tenants:
  - {name: assured, floor_rps: 150, rate_rps: 120, shares: {stream: 0.8, disconnect: 0.9, lookup: 1}}

phases:
  - name: disconnects
    duration: 3s
