# Each learner fault in turn under a best-effort overload, with healthy periods in between.
seed: 202
cluster:
  gateways: 2
  workers: 16
  workers_per_process: 8
  slots: 8
  capacity_rps: 100      # 1,600 requests/s in all
  service_time_ms: 65
  arguments: {worker: [--cancel-delay, 20ms]}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 800
    rate_rps: 750
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
  - name: light
    count: 10
    rate_rps: 100
    output_tokens: *interactive
  - name: heavy
    count: 4
    rate_rps: 2000
    output_tokens: {median: 14, sigma: 0.9, max: 400}

phases:
  - {name: healthy, duration: 6s}
  - {name: mislabel, duration: 4s, faults: [{action: set, target: learners, value: mislabel, duration: 3s}]}
  - {name: promote, duration: 4s, faults: [{action: set, target: learners, value: promote, duration: 3s}]}
  - {name: refuse-all, duration: 4s, faults: [{action: set, target: learners, value: refuse-all, duration: 3s}]}
  - {name: admit-all, duration: 4s, faults: [{action: set, target: learners, value: admit-all, duration: 3s}]}
  - {name: hotspot, duration: 4s, faults: [{action: set, target: learners, value: hotspot, duration: 3s}]}
  - {name: slowest, duration: 4s, faults: [{action: set, target: learners, value: slowest, duration: 3s}]}
  - {name: miscalibrate, duration: 4s, faults: [{action: set, target: learners, value: miscalibrate, duration: 3s}]}
  - {name: stale, duration: 4s, faults: [{action: set, target: learners, value: stale, duration: 3s}]}
  - {name: delay, duration: 4s, faults: [{action: set, target: learners, value: delay, duration: 3s}]}
  - {name: hang, duration: 4s, faults: [{action: set, target: learners, value: hang, duration: 3s}]}
  - {name: garbage, duration: 4s, faults: [{action: set, target: learners, value: garbage, duration: 3s}]}
