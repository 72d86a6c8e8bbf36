# Token floors that are always full, or at max_concurrency, through moves, lost nodes and a shortfall.
# The mean request costs about 170 weighted tokens.
cluster:
  {shards: 2, gateways: 3, workers: 8, workers_per_process: 2, slots: 16, service_time_ms: 40,
   capacity_rps: 100, capacity_tokens_per_second: 17000}
token_weights: {input: 1, cached_input: 0.5, output: 4}

tenants:
  - name: within
    floor_tokens_per_second: 40000
    rate_rps: 150
    max_concurrency: 48
    <<: &traffic
      deadline_ms: 1000
      retries: 2
      prompt_tokens: {median: 64, sigma: 0.6, max: 400}
      output_tokens: {median: 16, sigma: 0.6, max: 60}
      shares: {stream: 0.3, async: 0.02, cancel: 0.02, duplicate: 0.02, disconnect: 0.02, replay: 0.02, probe: 0.01}
  - {name: above, floor_tokens_per_second: 20000, burst: 20000, rate_rps: 300, max_concurrency: 32, <<: *traffic}
  - {name: narrow, floor_tokens_per_second: 15000, rate_rps: 100, max_concurrency: 3, overflow: reject, <<: *traffic}
  - {name: by-request, floor_rps: 100, rate_rps: 150, max_concurrency: 8, <<: *traffic}
  - {name: best-effort, count: 4, rate_rps: 200, <<: *traffic}

phases:
  - {name: normal, duration: 5s}
  - name: moves
    duration: 10s
    faults:
      - {at: 1s, action: move, target: above, shard: 0}
      - {at: 2s, action: move, target: narrow, shard: 1}
      - {at: 4s, action: move, target: above, shard: 1}
      - {at: 6s, action: move, target: narrow, shard: 0}
      - {at: 8s, action: move, target: above, shard: 0}
  - name: node-loss
    duration: 12s
    faults:
      - {at: 1300ms, action: kill, target: shard-leader, duration: 2s}
      - {at: 5700ms, action: pause, target: shard-leader, shard: 1, duration: 2s}
      - {at: 9s, action: kill, target: gateways, count: 1, duration: 2s}
  - name: shortfall
    duration: 14s
    faults:
      - {at: 1s, action: kill, target: workers, count: 2, duration: 9s}
  - {name: recovery, duration: 6s}
