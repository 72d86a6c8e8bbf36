# The cluster and the load of corvane.yaml while all 2,000 workers are replaced, one zone at a time. It needs 32 cores.
cluster:
  zones: 3
  gateways: 64
  workers: 2000
  workers_per_process: 223
  slots: 8
  capacity_rps: 100
  service_time_ms: 40
  arguments: {worker: [--result-retention, 3s]}   # for the results of clients that have left

client:
  generators: 10
  connections: 24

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
  - name: large
    count: 29
    zipf: 1
    floor_rps: 72700
    rate_rps: 62730
    gateway_zipf: 0.5
    arrivals: {process: gamma, cv: 2}
    <<: *assured
  - name: small          # floors from 14 to 75, most of them below the number of gateways
    count: 10
    zipf: 0.7
    floor_rps: 300
    rate_rps: 270
    <<: *assured
  - name: best-effort
    count: 360
    zipf: 1.1
    rate_rps: 90000
    gateway_zipf: 0.5
    arrivals: {process: gamma, cv: 2}
    retries: 1
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 14, sigma: 0.9, max: 1000}
    shares: {<<: *shares, cancel: 0.001}

phases:
  - name: warm-up
    duration: 5s
    load: {all: 0.5}
  - {name: peak, duration: 10s}
  - name: zone-a
    duration: 15s
    faults: [{at: 300ms, action: replace, target: zone-a, value: drain}]
  - name: zone-b
    duration: 15s
    faults: [{at: 300ms, action: replace, target: zone-b, value: drain}]
  - name: zone-c
    duration: 15s
    faults: [{at: 300ms, action: replace, target: zone-c, value: drain}]
