# One tenant opens 3,000 connections within 1 ms every second: each request needs a connection of its own.
cluster:
  gateways: 2
  workers: 16
  workers_per_process: 8
  slots: 8
  capacity_rps: 100      # 1,600 requests/s in all
  service_time_ms: 65
  arguments: {worker: [--cancel-delay, 20ms]}
client: {generators: 3}
limits: {max_lag: 250ms} # two generators need that long to open the flood's connections

tenants:
  - name: assured
    generator: 1
    count: 3
    zipf: 1
    floor_rps: 800
    rate_rps: 800
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
  - name: light
    generator: 1
    count: 20
    rate_rps: 100
    output_tokens: *interactive
  - name: flood
    generator: 2
    last_generator: 3
    rate_rps: 3000
    arrivals: {process: uniform, burst_width: 1ms, burst_offset: 300ms}
    shares: {disconnect: 1}
    output_tokens: *interactive

phases:
  - {name: normal, duration: 3s, load: {flood: 0}}
  - {name: connections, duration: 12s}
