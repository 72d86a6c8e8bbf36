# Streams of 2 to 15 s through worker --backend with default flags, at 50 tokens/s each:
#
#   go run ./benchmarks/mockbackend &
#   floorguard bench --scenario scenarios/long-streams.yaml --backend http://127.0.0.1:8900
#
# A stream's deadline applies to its first token.
cluster: {gateways: 3, workers: 8, slots: 64, capacity_rps: 10, requires_backend: true}

client: {timeout: 2m, drain: 2m}

tenants:
  - name: assured
    count: 4
    zipf: 1
    floor_rps: 40
    rate_rps: 30
    retries: 2
    <<: &chat
      prompt_tokens: {median: 1000, sigma: 0.8, max: 8000}
      output_tokens: {median: 230, sigma: 0.4, max: 750}
      shares: {stream: 1, duplicate: 0.01, disconnect: 0.01, lookup: 0.02, replay: 0.02, probe: 0.01}
  - {name: best-effort, count: 16, zipf: 1.1, rate_rps: 30, retries: 1, arrivals: {process: gamma, cv: 2}, <<: *chat}

phases:
  - {name: fill, duration: 10s}
  - {name: normal, duration: 10s}
  - {name: overload, duration: 15s, load: {best-effort: 5}}
  - name: leader-faults
    duration: 15s
    faults:
      - {at: 1300ms, action: kill, target: shard-leader, duration: 2s}
      - {at: 8700ms, action: pause, target: shard-leader, duration: 2s}
  - name: node-loss
    duration: 15s
    faults:
      - {at: 1700ms, action: kill, target: gateways, count: 1, duration: 3s}
      - {at: 7600ms, action: kill, target: workers, count: 1, duration: 3s}
