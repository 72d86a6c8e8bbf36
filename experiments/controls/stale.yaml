# Forty contracts offer twice their floors, evenly over 64 gateways.
cluster: {gateways: 64, workers: 2000, slots: 8, capacity_rps: 100, service_time_ms: 70}
tenants:
  - {name: assured, count: 40, zipf: 1, floor_rps: 90000, rate_rps: 180000}
phases:
  - {name: peak, duration: 3s}
