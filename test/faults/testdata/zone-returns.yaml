# cells-4.yaml at 3% of its rate, through six losses of a zone.
cluster: {guards: 12, shards: 4, zones: 3, gateways: 12, learners: 3, workers: 96, workers_per_process: 16, slots: 8, capacity_rps: 300, service_time_ms: 40}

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
  - {name: loss-0, duration: 10s, load: {all: 0.03}, faults: [{at: 1300ms, action: kill, target: zone-a, duration: 4s}]}
  - {name: loss-1, duration: 10s, load: {all: 0.03}, faults: [{at: 1470ms, action: kill, target: zone-b, duration: 4s}]}
  - {name: loss-2, duration: 10s, load: {all: 0.03}, faults: [{at: 1640ms, action: kill, target: zone-c, duration: 4s}]}
  - {name: loss-3, duration: 10s, load: {all: 0.03}, faults: [{at: 1810ms, action: kill, target: zone-a, duration: 4s}]}
  - {name: loss-4, duration: 10s, load: {all: 0.03}, faults: [{at: 1980ms, action: kill, target: zone-b, duration: 4s}]}
  - {name: loss-5, duration: 10s, load: {all: 0.03}, faults: [{at: 2150ms, action: kill, target: zone-c, duration: 4s}]}
