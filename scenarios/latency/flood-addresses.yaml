# Six times the capacity in attempts, then 1 MB bodies, from client addresses that carry no contract. It needs 32 cores:
# 18 for the cluster and 14 for the generators.
cluster:
  gateways: 12
  workers: 600
  workers_per_process: 150
  slots: 8
  capacity_rps: 100      # 60,000 requests/s in all
  service_time_ms: 65
  # Without a limit, each of the 12 gateways would start 32 threads.
  arguments: {gateway: [--gomaxprocs, "1"], worker: [--cancel-delay, 20ms, --prefill-share, "0"]}
client: {generators: 14, connections: 48}

tenants:
  - name: assured
    generator: 1
    last_generator: 2
    count: 40
    zipf: 1
    floor_rps: 30000
    rate_rps: 30000
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
  - name: light
    generator: 1
    last_generator: 2
    count: 340
    rate_rps: 3400
    output_tokens: *interactive
  - name: flood
    generator: 3
    last_generator: 14
    count: 20
    zipf: 1
    rate_rps: 326600
    output_tokens: {median: 14, sigma: 0.9, max: 400}
  - name: large
    generator: 3
    last_generator: 14
    rate_rps: 1000
    padding_bytes: 1000000

phases:
  - {name: warm-up, duration: 3s, load: {assured: 0.3, flood: 0.02, large: 0}}
  - {name: normal, duration: 2s, load: {flood: 0.08, large: 0}}
  - {name: attempts, duration: 10s, load: {large: 0}}
  - {name: large-bodies, duration: 6s, load: {flood: 0.08}}
