# Useful work of 2,000 workers under a best-effort overload, with a healthy learner and then hostile ones.
# Requests take about 2 s, so that 16,000 slots fill at a rate that needs few cores.
cluster:
  gateways: 8
  workers: 2000
  workers_per_process: 250
  slots: 8
  capacity_rps: 4        # 8,000 requests/s in all; the floors sum to half of that
  service_time_ms: 1750
  arguments: {worker: [--cancel-delay, 20ms]}

client:
  generators: 2
  protocol: http2

tenants:
  - name: assured
    count: 40
    zipf: 1
    floor_rps: 4000
    rate_rps: 3600
    deadline_ms: 7500
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
  - name: light
    count: 100
    rate_rps: 500
    output_tokens: *interactive
  - name: heavy
    count: 8
    rate_rps: 8000       # over twice the slot time that the others leave
    output_tokens: {median: 14, sigma: 0.9, max: 100}

phases:
  - {name: warm-up, duration: 10s}
  - {name: healthy, duration: 20s}
  - {name: refuse-all, duration: 8s, faults: [{action: set, target: learners, value: refuse-all, duration: 4s}]}
  - {name: admit-all, duration: 8s, faults: [{action: set, target: learners, value: admit-all, duration: 8s}]}
  - {name: hotspot, duration: 8s, faults: [{action: set, target: learners, value: hotspot, duration: 8s}]}
  - {name: slowest, duration: 8s, faults: [{action: set, target: learners, value: slowest, duration: 8s}]}
  - {name: garbage, duration: 8s, faults: [{action: set, target: learners, value: garbage, duration: 8s}]}
