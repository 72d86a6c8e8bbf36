# The cluster is full of 30 s best-effort jobs when assured load steps from idle to the full floors.
# Workers cancel in 20ms.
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
  - name: batch
    count: 3
    rate_rps: 100
    output_tokens: {median: 8200, max: 8200}

client: {timeout: 60s, drain: 60s}

phases:
  - name: fill
    duration: 4s
    load: {assured: 0}
  - name: step
    duration: 10s
