# Tenants move between three shards and back under load, while the leaders of the source, of the target and of the
# control group are killed. Clients retry, duplicate, look up and cancel requests across each move.
cluster:
  guards: 3
  shards: 3
  gateways: 2
  workers: 8
  slots: 16
  capacity_rps: 150
  service_time_ms: 40
  arguments:
    guard: [--request-ids-in-memory, "500"]

tenants:
  - name: opaque
    count: 2
    ids: uuidv4
    floor_rps: 200
    rate_rps: 260
    retries: 3
    output_tokens: &interactive {median: 15, sigma: 0.3, max: 32}
    shares: &shares
      {stream: 0.1, async: 0.05, cancel: 0.02, duplicate: 0.05, disconnect: 0.02, lookup: 0.1, replay: 0.1, conflict: 0.02}
  - {name: timestamped, count: 2, ids: uuidv7, floor_rps: 200, rate_rps: 260, retries: 3, output_tokens: *interactive, shares: *shares}
  - {name: hobby, count: 3, rate_rps: 150, retries: 1, shares: *shares}
  - {name: long, rate_rps: 3, output_tokens: {median: 1500, max: 1500}, shares: *shares}

phases:
  - name: moves
    duration: 6s
    faults:
      - {at: 1200ms, action: move, target: opaque-1, shard: 1}
      - {at: 1700ms, action: move, target: timestamped-1, shard: 0}
      - {at: 2300ms, action: move, target: long, shard: 0}
      - {at: 2900ms, action: move, target: opaque-1, shard: 2}
      - {at: 3500ms, action: move, target: opaque-1, shard: 0}
      - {at: 4200ms, action: move, target: long, shard: 1}
      - {at: 4900ms, action: move, target: timestamped-1, shard: 2}
  - name: kills
    duration: 14s
    faults:
      - {at: 300ms, action: move, target: opaque-1, shard: 1}
      - {at: 400ms, action: kill, target: shard-leader, shard: 0, duration: 1s, serial: true}
      - {at: 4500ms, action: move, target: timestamped-1, shard: 1}
      - {at: 4520ms, action: kill, target: shard-leader, shard: 1, duration: 1s, serial: true}
      - {at: 8800ms, action: move, target: opaque-2, shard: 2}
      - {at: 8950ms, action: kill, target: control-leader, duration: 1s, serial: true}
      - {at: 9000ms, action: move, target: hobby-1, shard: 0}
