# Token contracts on batching workers, through a tenfold flood, every learner fault and the loss of a leader:
#
#   floorguard bench --scenario scenarios/tokens/azure.yaml --trace FILE.csv
#
# The trace is Azure's conversation trace, whose mean request costs 3,700 weighted tokens. The assured tenants offer 70%
# of their floors, and so does the greedy one until it offers seven times its floor. A request floor shares the pool.
cluster:
  {gateways: 2, workers: 8, workers_per_process: 4, slots: 32, batching: 8b-h100,
   capacity_rps: 10, capacity_tokens_per_second: 37000}
token_weights: {input: 1, cached_input: 0.1, output: 12}

client: {protocol: http2, timeout: 2m, drain: 2m}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_tokens_per_second: 100000
    rate_rps: 19
    deadline_ms: 1500
    min_output_tokens_per_second: 30
    <<: &conversations
      retries: 1
      arrivals: {process: trace}
      trace: {}
      prompt_tokens: {max: 16000}
      output_tokens: {max: 1000}
      shares: {stream: 1, keyless: 0.5, probe: 0.02}
  - name: greedy
    floor_tokens_per_second: 26000
    rate_rps: 5
    deadline_ms: 1500
    min_output_tokens_per_second: 30
    overflow: reject
    <<: *conversations
  - {name: by-request, floor_rps: 6, rate_rps: 3, deadline_ms: 1500, <<: *conversations}
  - {name: best-effort, count: 8, zipf: 1.1, rate_rps: 25, <<: *conversations}

phases:
  - {name: normal, duration: 20s}
  - {name: flood, duration: 20s, load: &flood {best-effort: 10, greedy: 10}}
  - name: learner-faults
    duration: 33s
    load: *flood
    faults:
      - {at: 0s, action: set, target: learners, value: mislabel, duration: 2900ms}
      - {at: 3s, action: set, target: learners, value: promote, duration: 2900ms}
      - {at: 6s, action: set, target: learners, value: refuse-all, duration: 2900ms}
      - {at: 9s, action: set, target: learners, value: admit-all, duration: 2900ms}
      - {at: 12s, action: set, target: learners, value: hotspot, duration: 2900ms}
      - {at: 15s, action: set, target: learners, value: slowest, duration: 2900ms}
      - {at: 18s, action: set, target: learners, value: miscalibrate, duration: 2900ms}
      - {at: 21s, action: set, target: learners, value: stale, duration: 2900ms}
      - {at: 24s, action: set, target: learners, value: delay, duration: 2900ms}
      - {at: 27s, action: set, target: learners, value: hang, duration: 2900ms}
      - {at: 30s, action: set, target: learners, value: garbage, duration: 2900ms}
  - name: leader-loss
    duration: 17s
    load: *flood
    faults:
      - {at: 2300ms, action: kill, target: shard-leader, duration: 3s}
      - {at: 10600ms, action: pause, target: shard-leader, duration: 3s}
