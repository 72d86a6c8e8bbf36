# The busiest gateway is paused for 7 s, twice, and its clients wait. Its backlog must not make the other gateways' requests late.
cluster:
  gateways: 3
  workers: 4
  slots: 16
  capacity_rps: 200
  service_time_ms: 70
  arguments: {worker: [--cancel-delay, 500ms]}

tenants:
  - name: assured
    count: 4
    zipf: 1
    floor_rps: 600
    rate_rps: 540
    retries: 3
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
    shares: &shares {stream: 0.15, duplicate: 0.03}
  - {name: hobby, count: 2, rate_rps: 500, retries: 3, output_tokens: *interactive, shares: *shares}

phases:
  - {name: before, duration: 2s}
  - name: paused
    duration: 22s
    faults:
      - {at: 300ms, action: pause, target: gateway-1, duration: 7s}
      - {at: 11800ms, action: pause, target: gateway-2, duration: 7s}
