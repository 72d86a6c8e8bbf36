# One tenant floods with five times the capacity in attempts, then with 1 MB bodies, beside light tenants.
cluster:
  gateways: 2
  workers: 16
  workers_per_process: 8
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
  - name: light
    count: 20
    rate_rps: 100
    output_tokens: *interactive
  - name: flood
    rate_rps: 8000
    output_tokens: {median: 14, sigma: 0.9, max: 400}
  - name: large
    rate_rps: 200
    padding_bytes: 1000000

phases:
  - name: attempts
    duration: 8s
    load: {large: 0}
  - name: refuse-all
    duration: 5s
    load: {large: 0}
    faults:
      - {action: set, target: learners, value: refuse-all, duration: 5s}
  - name: large-bodies
    duration: 6s
    load: {flood: 0.2}
