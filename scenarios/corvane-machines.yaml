# The platform of corvane.yaml for 10 minutes on separate machines, with one process for each worker: see "Several
# machines" in scenarios/README.md. One contract in eight sends 2 KB bodies throughout. In two phases, part of the
# best-effort load has 2 KB bodies or is streamed.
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
  - {name: peak, duration: 120s, load: &peak {uploads: 0, chat: 0}}
  - {name: 2-kb-bodies, duration: 60s, load: {best-effort: 0.5, chat: 0}}
  - {name: streams, duration: 60s, load: {best-effort: 0.8, uploads: 0}}
  - name: learner-faults
    duration: 90s
    load: *peak
    faults:
      - {action: set, target: learners, value: mislabel=0.3}
      - {at: 15s, action: set, target: learners, value: hang}
      - {at: 30s, action: set, target: learners, value: miscalibrate=0.1}
      - {at: 45s, action: set, target: learners, value: slowest}
      - {at: 60s, action: set, target: learners, value: refuse-all, duration: 15s}
      - {at: 76s, action: kill, target: learners, duration: 5s}
  - name: guard-faults
    duration: 150s
    load: *peak
    faults:
      - {at: 2300ms, action: kill, target: shard-leader, duration: 4s}
      - {at: 32700ms, action: pause, target: shard-leader, duration: 2s}
      - {at: 61100ms, action: kill, target: shard-follower, duration: 4s}
      - {at: 91900ms, action: kill, target: control-leader, duration: 4s}
      - {at: 120500ms, action: partition, value: both, target: shard-leader, duration: 2s}
  - name: node-loss
    duration: 90s
    load: *peak
    faults:
      - {at: 1700ms, action: kill, target: gateways, count: 4, duration: 5s}
      - {at: 2600ms, action: kill, target: workers, fraction: 0.25, duration: 4s}
      - {at: 31300ms, action: pause, target: gateways, count: 2, duration: 3s}
      - {at: 60800ms, action: pause, target: workers, fraction: 0.1, duration: 3s}
  - {name: after, duration: 30s, load: *peak}
