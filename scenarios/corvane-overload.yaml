# The cluster and the contracts of corvane.yaml at twice its peak, 360,000 requests/s, by best-effort load.
# The classes have separate generators. It needs 32 cores and --generator-nice -10. Over HTTP/1.1 that is not enough:
# give the generators other machines, or pass --protocol http2.
cluster:
  gateways: 64
  workers: 2000
  workers_per_process: 250
  slots: 8
  capacity_rps: 100      # 200,000 requests/s in all; the floors sum to half of that
  service_time_ms: 40

client:
  generators: 16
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
      generator: 1
      last_generator: 5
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
    generator: 6
    last_generator: 16
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 14, sigma: 0.9, max: 1000}
    shares: {<<: *shares, cancel: 0.001}

phases:
  - {name: warm-up, duration: 4s, load: {all: 0.5}}
  - {name: floors-only, duration: 6s, load: {best-effort: 0}}
  - {name: peak, duration: 8s}
  - {name: twice-the-peak, duration: 12s, load: {best-effort: 3}}
  - {name: recovery, duration: 1s}
  - {name: peak-again, duration: 6s}
