# Workers are killed, paused, cut off in each direction, stopped and restarted at once.
cluster: {gateways: 2, workers: 4, slots: 8, capacity_rps: 100, service_time_ms: 30}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 120
    rate_rps: 120
    retries: 3
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, disconnect: 0.02, lookup: 0.05, replay: 0.1, conflict: 0.01}
  - {name: hobby, count: 4, rate_rps: 60, retries: 3, shares: *shares}

phases:
  - name: processes
    duration: 10s
    faults:
      - {at: 300ms, action: restart, target: worker-1}
      - {at: 1700ms, action: pause, target: worker-2, duration: 5s}
      - {at: 7500ms, action: stop, target: worker-3, duration: 1s}
  - name: partitions
    duration: 16s
    faults:
      - {at: 400ms, action: partition, target: worker-1, value: both, from: [guards], duration: 4s}
      - {at: 5600ms, action: partition, target: worker-2, value: inbound, duration: 4s}
      - {at: 10900ms, action: partition, target: worker-3, value: outbound, duration: 4s}
