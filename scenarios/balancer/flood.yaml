# All tenants come through one HAProxy. Each gateway core gets 14,000 attempts/s, five times its part of Corvane's peak,
# of which half of that peak is in-floor. Then one tenant sends 1 MB bodies. It needs 16 cores.
cluster:
  gateways: 4
  workers: 112
  workers_per_process: 56
  slots: 8
  capacity_rps: 100      # 11,200 requests/s in all
  service_time_ms: 65
  arguments: {gateway: [--gomaxprocs, "1"], worker: [--cancel-delay, 20ms, --prefill-share, "0"]}
client: {balancer: haproxy, generators: 5, connections: 256}

tenants:
  - name: assured
    generator: 1
    count: 10
    zipf: 1
    floor_rps: 5600
    rate_rps: 5600
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
  - name: light
    generator: 1
    count: 60
    rate_rps: 600
    output_tokens: *interactive
  - name: flood
    generator: 2
    last_generator: 4
    count: 20
    zipf: 1
    rate_rps: 50000
    output_tokens: {median: 14, sigma: 0.9, max: 400}
  - name: large
    generator: 5
    rate_rps: 500
    padding_bytes: 1000000

phases:
  - {name: warm-up, duration: 2s, load: {assured: 0.3, flood: 0.02, large: 0}}
  - {name: normal, duration: 2s, load: {flood: 0.08, large: 0}}
  - {name: attempts, duration: 8s, load: {large: 0}}
  - {name: large-bodies, duration: 6s, load: {flood: 0.08}}
