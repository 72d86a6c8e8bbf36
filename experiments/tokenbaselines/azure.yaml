# scenarios/tokens/azure.yaml without faults and probes, with a longer flood.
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
      shares: {stream: 1, keyless: 0.5}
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
  - {name: normal, duration: 10s}
  - {name: flood, duration: 50s, load: {best-effort: 10, greedy: 10}}
