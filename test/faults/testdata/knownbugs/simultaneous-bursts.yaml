# 27 contracts send their whole default burst at once, every second. Capacity is 2.5 times their floors.
cluster: {gateways: 2, workers: 4, slots: 16, capacity_rps: 150, service_time_ms: 100}
tenants:
  - {name: assured, count: 27, floor_rps: 243, rate_rps: 243, arrivals: {process: uniform, burst_width: 5ms, burst_offset: 300ms}}
phases:
  - {name: bursts, duration: 6s}
