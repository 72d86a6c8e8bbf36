# 4 of the series' equal cells, each with 3 guards, 3 gateways, 72 workers and 3,000 requests/s, through a step in load and
# the loss of a zone. Add --steered to send each tenant to its cell's gateways.
cluster: {guards: 12, shards: 4, zones: 3, gateways: 12, learners: 3, workers: 288, workers_per_process: 8, slots: 8, capacity_rps: 100, service_time_ms: 40}

client: {generators: 1, connections: 16}

tenants:
  - name: large
    count: 4
    floor_rps: 4000
    rate_rps: 3600
    <<: &assured
      retries: 2
      prompt_tokens: {median: 56, sigma: 0.5, max: 512}
      output_tokens: {median: 14, sigma: 0.4, max: 48}
      shares: &shares {stream: 0.02, async: 0.005, duplicate: 0.002, disconnect: 0.001, lookup: 0.002, replay: 0.002, probe: 0.0005}
  - {name: small, count: 32, floor_rps: 2880, rate_rps: 2400, arrivals: &bursty {process: gamma, cv: 2}, <<: *assured}
  - {name: best-effort, count: 160, rate_rps: 6000, arrivals: *bursty, retries: 1, output_tokens: {median: 14, sigma: 0.9, max: 1000}, shares: *shares}

phases:
  - {name: low, duration: 8s, load: {all: 0.1}}
  - {name: step, duration: 4s}
  - {name: peak, duration: 12s}
  - name: zone-loss
    duration: 10s
    faults: [{at: 1300ms, action: kill, target: zone-a, duration: 5s}]
  - {name: after, duration: 4s}
