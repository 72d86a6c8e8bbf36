# Other contracts misbehave in turn, beside a best-effort overload.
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
    floor_rps: 500
    rate_rps: 500
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
  - name: clump          # its whole floor in 1 ms
    floor_rps: 250
    rate_rps: 250
    arrivals: {process: uniform, burst_width: 1ms, burst_offset: 300ms}
    output_tokens: *interactive
  - name: excess         # ten times its floor
    floor_rps: 200
    rate_rps: 2000
    output_tokens: *interactive
  - name: long           # 10 s requests
    floor_rps: 50
    rate_rps: 50
    output_tokens: {median: 2730}
  - name: best-effort
    count: 4
    rate_rps: 1500
    output_tokens: {median: 14, sigma: 0.9, max: 400}

phases:
  - name: clump
    duration: 6s
    load: {excess: 0, long: 0}
  - name: excess
    duration: 6s
    load: {clump: 0, long: 0}
  - name: long
    duration: 8s
    load: {clump: 0, excess: 0}
