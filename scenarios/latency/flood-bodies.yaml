# One tenant sends 1 MB bodies at 500 MB/s. Then a contract does, within its floor.
cluster:
  gateways: 2
  workers: 16
  workers_per_process: 8
  slots: 8
  capacity_rps: 100      # 1,600 requests/s in all
  service_time_ms: 65
  # With a free prompt, a large body costs the layer its bytes and a worker no more than a small one.
  arguments: {worker: [--cancel-delay, 20ms, --prefill-share, "0"]}
client: {generators: 2}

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
    rate_rps: 500
    padding_bytes: 1000000
  - name: large
    floor_rps: 50
    rate_rps: 50
    padding_bytes: 1000000

phases:
  - {name: normal, duration: 3s, load: {flood: 0, large: 0}}
  - {name: best-effort, duration: 8s, load: {large: 0}}
  - {name: in-floor, duration: 6s}
