# Corvane with real request sizes: 13,000 streams a second of 50 tokens/s and 8 s on average, so over 100,000 at once.
# Prompts have a median of 6 KB and reach 200 KB. Nine requests in ten have no key. A deadline applies to the first token.
cluster:
  gateways: 32
  workers: 2000
  workers_per_process: 125
  slots: 80
  capacity_rps: 8        # 16,000 requests/s in all; the floors sum to half of that
  service_time_ms: 320   # 20 ms for an output token, and 10 µs for a prompt token
  arguments:
    worker: [--prefill-share, "0.002"]

client: {protocol: http2, generators: 10, timeout: 1m, drain: 1m}

tenants:
  - name: anchor         # 15% of the load, on a quarter of the gateways
    floor_rps: 2400
    rate_rps: 2000
    gateways: 8
    gateway_zipf: 0.5
    <<: &assured
      deadline_ms: 1000
      retries: 2
      prompt_tokens: {median: 1500, sigma: 0.9, max: 50000}
      output_tokens: {median: 350, sigma: 0.5, max: 1000}
      shares: {stream: 1, keyless: 0.9, disconnect: 0.005, duplicate: 0.01, lookup: 0.002, replay: 0.01, probe: 0.005}
  - name: assured
    count: 39
    zipf: 1
    floor_rps: 5600
    rate_rps: 4500
    gateway_zipf: 0.5
    arrivals: {process: gamma, cv: 2}
    <<: *assured
  - name: best-effort
    count: 360
    zipf: 1.1
    rate_rps: 6500
    gateway_zipf: 0.5
    arrivals: {process: gamma, cv: 2}
    <<: *assured
    retries: 1

phases:
  - {name: fill, duration: 15s}
  - {name: peak, duration: 15s}
  - name: leader-kill
    duration: 10s
    faults:
      - {at: 2300ms, action: kill, target: shard-leader, duration: 4s}
  - name: gateway-kill
    duration: 15s
    faults:
      - {at: 1700ms, action: kill, target: gateways, count: 1, duration: 4s}
