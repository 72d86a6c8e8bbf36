# corvane-streams.yaml at a fiftieth of its load, for 4 cores: over 2,000 concurrent streams of 50 tokens/s.
cluster:
  gateways: 3
  workers: 40
  workers_per_process: 20
  slots: 80
  capacity_rps: 8
  service_time_ms: 320
  arguments:
    worker: [--prefill-share, "0.002"]

client: {protocol: http2, timeout: 1m, drain: 1m}

tenants:
  - name: anchor         # 15% of the load, on two gateways
    floor_rps: 48
    rate_rps: 40
    gateways: 2
    gateway_zipf: 0.5
    <<: &assured
      deadline_ms: 1000
      retries: 2
      prompt_tokens: {median: 1500, sigma: 0.9, max: 50000}
      output_tokens: {median: 350, sigma: 0.5, max: 1000}
      shares: {stream: 1, keyless: 0.9, disconnect: 0.005, duplicate: 0.01, lookup: 0.002, replay: 0.01, probe: 0.005}
  - name: assured
    count: 4
    zipf: 1
    floor_rps: 112
    rate_rps: 90
    gateway_zipf: 0.5
    arrivals: {process: gamma, cv: 2}
    <<: *assured
  - name: best-effort
    count: 16
    zipf: 1.1
    rate_rps: 130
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
