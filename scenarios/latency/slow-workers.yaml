# A quarter of the workers turn five times slower, with normal heartbeats, and the learner prefers them.
# Then two workers hang.
cluster:
  gateways: 2
  workers: 16
  workers_per_process: 2
  slots: 8
  capacity_rps: 100      # 1,600 requests/s in all
  service_time_ms: 65
  arguments: {worker: [--cancel-delay, 20ms]}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 800
    rate_rps: 800
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
  - name: best-effort
    count: 4
    rate_rps: 300
    output_tokens: *interactive

phases:
  - name: normal
    duration: 4s
  - name: slow
    duration: 10s
    faults:
      - {action: set, target: workers, count: 2, value: slow=5, duration: 10s}
      - {action: set, target: learners, value: slowest, duration: 10s}
  - name: hang
    duration: 8s
    faults:
      - {at: 2s, action: set, target: workers, count: 1, value: hang, duration: 5s}
