# scenarios/tokens/mooncake.yaml without faults and probes, with a longer flood.
cluster:
  {gateways: 2, workers: 16, workers_per_process: 8, slots: 32, batching: 8b-h100,
   capacity_rps: 1, capacity_tokens_per_second: 24000}
token_weights: {input: 1, cached_input: 0.1, output: 20}

client: {protocol: http2, timeout: 5m, drain: 5m}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_tokens_per_second: 160000
    rate_rps: 6
    deadline_ms: 8000
    min_output_tokens_per_second: 15
    <<: &conversations
      retries: 1
      arrivals: {process: trace}
      trace: {prefixes: true}
      prompt_tokens: {max: 120000}
      output_tokens: {max: 2000}
      shares: {stream: 1, keyless: 0.5}
  - name: greedy
    floor_tokens_per_second: 32000
    rate_rps: 1.2
    deadline_ms: 8000
    min_output_tokens_per_second: 15
    <<: *conversations
  - {name: best-effort, count: 8, zipf: 1.1, rate_rps: 7, <<: *conversations}

phases:
  - {name: normal, duration: 10s}
  - {name: flood, duration: 50s, load: {best-effort: 10, greedy: 10}}
