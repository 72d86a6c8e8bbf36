# The node and tenant counts of tenfold.yaml on one 32-core machine, at a two-hundredth of the rate. The control leader
# fails, and then every guard at once, so that all gateways and workers reconnect together.
# Run it with --generator-nice -10. It needs 32 idle cores, and fails P7 from about 6% steal: see journal/cells-gateways.md.
cluster: {guards: 9, shards: 8, learners: 2, gateways: 640, workers: 20000, workers_per_process: 2500, slots: 8, capacity_rps: 100, service_time_ms: 40}

client: {generators: 2, connections: 2}

tenants:
  - {name: assured, count: 400, zipf: 1, floor_rps: 5000, rate_rps: 4500, retries: 2}
  - {name: best-effort, count: 3600, zipf: 0.8, rate_rps: 4500, retries: 1}

phases:
  - {name: connect, duration: 6s, load: {assured: 0}}
  - {name: steady, duration: 6s}
  - name: control-loss
    duration: 6s
    faults: [{at: 1300ms, action: pause, target: control-leader, duration: 2s}]
  - name: reconnect
    duration: 8s
    faults: [{at: 300ms, action: kill, target: guards, duration: 1s}]
  - {name: after, duration: 4s}
