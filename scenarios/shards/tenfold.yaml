# Ten times corvane.yaml: 1.8M requests/s from 4,000 tenants, 400 of them assured, through 640 gateways to 20,000
# workers. It needs many machines: see "Several machines" in scenarios/README.md.
cluster: {guards: 36, shards: 12, gateways: 640, workers: 20000, workers_per_process: 125, slots: 8, capacity_rps: 100, service_time_ms: 40}

client: {generators: 1, connections: 12, drain: 10s}

tenants:
  - name: anchor
    floor_rps: 200000
    rate_rps: 200000
    ids: uuidv7
    <<: &assured
      retries: 2
      prompt_tokens: {median: 56, sigma: 0.5, max: 512}
      output_tokens: {median: 14, sigma: 0.4, max: 48}
      shares: &shares {stream: 0.02, async: 0.005, duplicate: 0.002, disconnect: 0.001, lookup: 0.002, replay: 0.002, conflict: 0.0005, probe: 0.0005}
  - name: large
    count: 299
    zipf: 1
    floor_rps: 797000
    rate_rps: 697300
    arrivals: {process: gamma, cv: 2}
    <<: *assured
  - name: small
    count: 100
    zipf: 0.7
    floor_rps: 3000
    rate_rps: 2700
    <<: *assured
  - name: best-effort
    count: 3600
    zipf: 0.8
    rate_rps: 900000
    arrivals: {process: gamma, cv: 2}
    retries: 1
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 14, sigma: 0.9, max: 1000}
    shares: {<<: *shares, cancel: 0.001}

phases:
  - {name: connect, duration: 4s, load: {all: 0.02}}
  - {name: quarter, duration: 4s, load: {all: 0.25}}
  - {name: half, duration: 4s, load: {all: 0.5}}
  - {name: peak, duration: 10s}
  - name: guard-loss
    duration: 8s
    faults: [{at: 1300ms, action: kill, target: shard-leader, duration: 3s}]  # The anchor is on shard 0.
