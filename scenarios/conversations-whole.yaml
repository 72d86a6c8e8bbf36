# One pass over Mooncake's conversation trace by one tenant, on 64 batching workers:
#
#   floorguard bench --scenario scenarios/conversations-whole.yaml --trace FILE.jsonl
#
# It starts at a random row, so an infinite cache would hold 35.2% of its prompt tokens instead of 37.4%.
cluster: {gateways: 3, workers: 64, workers_per_process: 32, slots: 32, capacity_rps: 2, batching: 8b-h100}

client: {protocol: http2, timeout: 2m, drain: 2m}

tenants:
  - name: assured
    floor_rps: 100
    rate_rps: 70
    deadline_ms: 5000
    retries: 1
    trace: {prefixes: true}
    prompt_tokens: {max: 120000}
    output_tokens: {max: 2000}
    shares: {stream: 1, keyless: 0.9}

phases:
  - {name: whole, duration: 172s}
