# Requests without Idempotency-Key, mostly streams, while gateways, the leader and a worker fail. A retry is a new
# request. The paused gateway is killed with completions that it has not written, which must be credited.
cluster: {gateways: 3, workers: 4, slots: 32, capacity_rps: 150, service_time_ms: 100}
client: {timeout: 4s}

tenants:
  - name: assured
    count: 3
    zipf: 1
    floor_rps: 240
    rate_rps: 180
    deadline_ms: 600
    retries: 2
    shares: &shares {keyless: 0.9, stream: 0.75, disconnect: 0.03, lookup: 0.05, duplicate: 0.05, replay: 0.1}
  - {name: hobby, count: 4, rate_rps: 100, retries: 2, shares: *shares}

phases:
  - name: gateways
    duration: 5s
    faults:
      - {at: 500ms, action: kill, target: gateway-1, duration: 500ms}
      - {at: 1700ms, action: pause, target: gateway-2}
      - {at: 2200ms, action: restart, target: gateway-2}
      - {at: 3510ms, action: stop, target: gateway-3, duration: 500ms}
  - name: leader-and-worker
    duration: 6s
    faults:
      - {at: 600ms, action: pause, target: gateway-1, duration: 2s}
      - {at: 1100ms, action: kill, target: shard-leader, duration: 500ms}
      - {at: 3600ms, action: kill, target: worker-1, duration: 500ms}
      - {at: 3650ms, action: kill, target: gateway-3, duration: 500ms}
