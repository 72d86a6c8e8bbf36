# The peak of corvane-machines.yaml with TLS, then 900,000 requests/s by best-effort load, then the peak again.
# During the phase power-loss, cut the power of a shard leader's machine, and restart it with `machines --resume`.
cluster: {gateways: 64, workers: 2000, workers_per_process: 1, slots: 8, capacity_rps: 100, service_time_ms: 40}

client: {tls: true, generators: 2, connections: 8}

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
    zipf: 1.1
    gateway_zipf: 0.5
    arrivals: *bursty
    retries: 1
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 14, sigma: 0.9, max: 1000}
    shares: {<<: *shares, cancel: 0.001}

phases:
  - {name: connect, duration: 4s, load: {all: 0.1}}
  - {name: warm-up, duration: 6s, load: {all: 0.5}}
  - {name: peak, duration: 15s}
  - {name: power-loss, duration: 30s}
  - {name: burst, duration: 10s, load: {best-effort: 9}}
  - {name: after-0-to-2s, duration: 2s}
  - {name: after-2-to-5s, duration: 3s}
  - {name: after-5-to-10s, duration: 5s}
  - {name: after-10-to-20s, duration: 10s}
  - {name: after-20-to-40s, duration: 20s}
