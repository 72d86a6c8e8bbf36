# Conversations with shared prefixes on 64 batching workers, each with its own prefix cache:
#
#   floorguard bench --scenario scenarios/conversations.yaml --trace FILE.jsonl
#
# The trace is in Mooncake's JSON Lines format, with hash_ids. Each tenant loops over it from its own offset, and has
# its own cache. The report's share of cached prompt tokens shows how well placement follows the prefixes.
cluster: {gateways: 3, workers: 64, workers_per_process: 32, slots: 32, capacity_rps: 2, batching: 8b-h100}

client: {protocol: http2, timeout: 2m, drain: 2m}

tenants:
  - name: assured
    floor_rps: 60
    rate_rps: 40
    deadline_ms: 5000
    <<: &conversations
      retries: 1
      trace: {prefixes: true}
      prompt_tokens: {max: 120000}
      output_tokens: {max: 2000}
      shares: {stream: 1, keyless: 0.9}
  - {name: best-effort, rate_rps: 30, <<: *conversations}

phases:
  - {name: cold, duration: 20s}
  - {name: warm, duration: 40s}
