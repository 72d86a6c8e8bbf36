# ../starved-gateway.yaml behind HAProxy, which follows the weights of the gateways. Compare with haproxy-unweighted.
cluster: {gateways: 4, workers: 64, workers_per_process: 16, slots: 8, capacity_rps: 100, service_time_ms: 40}

client: {balancer: haproxy, connections: 256}

tenants:
  - name: assured
    count: 8
    zipf: 1
    floor_rps: 2400
    rate_rps: 2000
    ids: uuidv7
    retries: 2
    prompt_tokens: {median: 56, sigma: 0.5, max: 512}
    output_tokens: {median: 14, sigma: 0.4, max: 48}
    shares: &shares {stream: 0.02, async: 0.005, duplicate: 0.002, disconnect: 0.001, lookup: 0.002, replay: 0.002, probe: 0.0005}
  - name: best-effort
    count: 32
    zipf: 1.1
    rate_rps: 2000
    arrivals: {process: gamma, cv: 2}
    retries: 1
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 14, sigma: 0.9, max: 1000}
    shares: *shares

phases:
  - {name: warm-up, duration: 2s, load: {all: 0.5}}
  - {name: normal, duration: 8s}
  - {name: starved-30, duration: 8s, faults: [{action: starve, value: 0.3, target: gateway-1, duration: 8s}]}
  - {name: starved-50, duration: 8s, faults: [{action: starve, value: 0.5, target: gateway-1, duration: 8s}]}
  - {name: starved-70, duration: 8s, faults: [{action: starve, value: 0.7, target: gateway-1, duration: 8s}]}
  - {name: after, duration: 6s}
