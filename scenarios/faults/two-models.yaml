# One of two models falls below its floors. The other keeps its floors and its best-effort traffic.
cluster:
  gateways: 2
  workers: 4
  slots: 8
  capacity_rps: 100
  service_time_ms: 30
  arguments:
    worker-3: [--model, large]
    worker-4: [--model, large]

tenants:
  - {name: assured, count: 2, floor_rps: 140, burst: 22, rate_rps: 120, retries: 1, shares: &shares {stream: 0.2, duplicate: 0.02, lookup: 0.05, probe: 0.02}}
  - {name: hobby, rate_rps: 30, shares: *shares}
  - {name: assured-large, model: large, count: 2, floor_rps: 140, burst: 22, rate_rps: 130, retries: 1, shares: *shares}
  - {name: hobby-large, model: large, rate_rps: 30, shares: *shares}

phases:
  - {name: normal, duration: 2s}
  - name: shortfall
    duration: 8s
    faults:
      - {at: 300ms, action: kill, target: worker-4, duration: 6s}
