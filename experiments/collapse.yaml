# corvane.yaml at a twentieth of its rate on starved gateways and guards, with many clients that leave. It collapses.
cluster: {gateways: 4, workers: 128, workers_per_process: 32, slots: 8, capacity_rps: 100, service_time_ms: 40, arguments: {gateway: [--gomaxprocs, "1"], guard: [--gomaxprocs, "1"]}}
client: {generators: 2, connections: 24, timeout: 5s, drain: 5s}
tenants:
  - name: assured
    count: 8
    zipf: 1
    floor_rps: 5000
    rate_rps: 4500
    gateway_zipf: 0.5
    retries: 2
    shares: {stream: 0.3, async: 0.02, duplicate: 0.05, disconnect: 0.05, lookup: 0.02, replay: 0.1, conflict: 0.001, probe: 0.001, cancel: 0.01}
  - name: keyless
    count: 2
    floor_rps: 500
    rate_rps: 450
    retries: 1
    shares: {stream: 0.5, disconnect: 0.1, keyless: 1}
  - name: best-effort
    count: 20
    rate_rps: 4000
    retries: 1
    shares: {stream: 0.3, async: 0.02, duplicate: 0.05, disconnect: 0.05, replay: 0.1, cancel: 0.01}
phases:
  - {name: warm-up, duration: 3s, load: {all: 0.3}}
  - name: collapse
    duration: 14s
    faults:
      - {action: starve, value: 0.93, target: gateways, count: 2, duration: 14s}
      - {action: starve, value: 0.6, target: guards, duration: 14s}
      - {at: 3s, action: kill, target: workers, count: 1, duration: 2s}
      - {at: 9s, action: kill, target: workers, count: 1, duration: 2s}
