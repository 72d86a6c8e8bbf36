# A third of corvane-machines.yaml, with the same load on each process: one shard, and the busiest gateway.
cluster: {gateways: 21, workers: 672, workers_per_process: 1, slots: 8, capacity_rps: 100, service_time_ms: 40}

client: {generators: 1, connections: 16}

tenants:
  - name: anchor
    floor_rps: 11800
    rate_rps: 11800
    gateways: 1
    ids: uuidv7
    <<: &assured
      retries: 2
      prompt_tokens: {median: 56, sigma: 0.5, max: 512}
      output_tokens: {median: 14, sigma: 0.4, max: 48}
      shares: &shares {stream: 0.02, async: 0.005, duplicate: 0.002, disconnect: 0.001, lookup: 0.002, replay: 0.002, conflict: 0.0005, probe: 0.0005}
  - {name: large, count: 8, zipf: 1, floor_rps: 18000, rate_rps: 15300, gateway_zipf: 0.5, arrivals: &bursty {process: gamma, cv: 2}, <<: *assured}
  - {name: documents, count: 2, zipf: 1, floor_rps: 3400, rate_rps: 2810, gateway_zipf: 0.5, arrivals: *bursty, padding_bytes: 1700, <<: *assured}
  - {name: small, count: 3, zipf: 0.7, floor_rps: 100, rate_rps: 90, <<: *assured}
  - name: best-effort
    count: 120
    rate_rps: 30000
    zipf: 1.1
    gateway_zipf: 0.5
    arrivals: *bursty
    retries: 1
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 14, sigma: 0.9, max: 1000}
    shares: {<<: *shares, cancel: 0.001}

phases:
  - {name: connect, duration: 4s, load: {all: 0.1}}
  - {name: warm-up, duration: 4s, load: {all: 0.5}}
  - {name: peak, duration: 20s}
  - name: leader-faults
    duration: 16s
    faults:
      - {at: 1300ms, action: kill, target: shard-leader, duration: 2s}
      - {at: 10700ms, action: pause, target: shard-leader, duration: 2s}
