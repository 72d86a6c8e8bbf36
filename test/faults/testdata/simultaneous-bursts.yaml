# 13 contracts, as many as apply accepts, send their whole default burst at once, every second.
cluster: {gateways: 2, workers: 4, slots: 16, capacity_rps: 150, service_time_ms: 100}
tenants:
  - {name: assured, count: 13, floor_rps: 117, rate_rps: 117, arrivals: {process: uniform, burst_width: 5ms, burst_offset: 300ms}}
phases:
  - {name: bursts, duration: 6s}
