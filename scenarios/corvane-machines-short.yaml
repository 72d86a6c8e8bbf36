# corvane-machines.yaml in two minutes: the same cluster and load, with shorter phases and fewer faults.
cluster: {gateways: 64, workers: 2000, workers_per_process: 1, slots: 8, capacity_rps: 100, service_time_ms: 40}

client: {generators: 1, connections: 16}

tenants:
  - name: anchor         # 15% of the load, on three gateways
    floor_rps: 27000
    rate_rps: 27000
    gateways: 3
    gateway_zipf: 0.5
    ids: uuidv7
    <<: &assured
      retries: 2
      prompt_tokens: {median: 56, sigma: 0.5, max: 512}
      output_tokens: {median: 14, sigma: 0.4, max: 48}
      shares: &shares {stream: 0.02, async: 0.005, duplicate: 0.002, disconnect: 0.001, lookup: 0.002, replay: 0.002, conflict: 0.0005, probe: 0.0005}
  - {name: large, count: 24, zipf: 1, floor_rps: 60700, rate_rps: 52730, gateway_zipf: 0.5, arrivals: &bursty {process: gamma, cv: 2}, <<: *assured}
  - {name: documents, count: 5, zipf: 1, floor_rps: 12000, rate_rps: 10000, gateway_zipf: 0.5, arrivals: *bursty, padding_bytes: 1700, <<: *assured}
  - {name: small, count: 10, zipf: 0.7, floor_rps: 300, rate_rps: 270, <<: *assured}
  - name: best-effort
    count: 320
    rate_rps: 90000
    <<: &best-effort
      zipf: 1.1
      gateway_zipf: 0.5
      arrivals: *bursty
      retries: 1
      prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
      output_tokens: {median: 14, sigma: 0.9, max: 1000}
      shares: {<<: *shares, cancel: 0.001}
  - {name: uploads, count: 20, rate_rps: 45000, padding_bytes: 1700, <<: *best-effort}
  - {name: chat, count: 20, rate_rps: 18000, shares: {<<: *shares, stream: 0.99}, <<: *best-effort}

phases:
  - {name: connect, duration: 4s, load: {all: 0.1, uploads: 0, chat: 0}}
  - {name: warm-up, duration: 6s, load: {all: 0.5, uploads: 0, chat: 0}}
  - {name: peak, duration: 30s, load: &peak {uploads: 0, chat: 0}}
  - {name: 2-kb-bodies, duration: 10s, load: {best-effort: 0.5, chat: 0}}
  - {name: streams, duration: 10s, load: {best-effort: 0.8, uploads: 0}}
  - name: learner-faults
    duration: 10s
    load: *peak
    faults:
      - {action: set, target: learners, value: mislabel=0.3}
      - {at: 5s, action: set, target: learners, value: hang, duration: 5s}
  - name: guard-faults
    duration: 30s
    load: *peak
    faults:
      - {at: 2300ms, action: kill, target: shard-leader, duration: 4s}
      - {at: 13700ms, action: pause, target: shard-leader, duration: 2s}
      - {at: 23500ms, action: partition, value: both, target: shard-leader, duration: 2s}
  - name: node-loss
    duration: 20s
    load: *peak
    faults:
      - {at: 1700ms, action: kill, target: gateways, count: 4, duration: 5s}
      - {at: 2600ms, action: kill, target: workers, fraction: 0.25, duration: 4s}
