# Workers cannot cancel. A flood of requests with max_tokens borrows the idle floors, which then step to full use.
cluster:
  gateways: 2
  workers: 32
  workers_per_process: 8
  slots: 8
  capacity_rps: 100      # 3,200 requests/s in all
  service_time_ms: 65
  arguments: {worker: [--cancel-delay, never]}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 1600
    rate_rps: 1600
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
  - name: flood
    rate_rps: 6000
    output_tokens: *interactive

phases:
  - {name: warm-up, duration: 2s, load: {assured: 0}}
  - {name: idle-floors, duration: 6s, load: {assured: 0}}
  - {name: step, duration: 8s}
