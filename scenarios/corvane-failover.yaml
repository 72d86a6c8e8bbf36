# T3 at the peak of corvane.yaml: the shard leader fails in each of four ways, three times. Each phase's longest
# stall is one trial. It needs 32 cores, or several machines.
cluster:
  gateways: 64
  workers: 2000
  workers_per_process: 250
  slots: 8
  capacity_rps: 100      # 200,000 requests/s in all; the floors sum to half of that
  service_time_ms: 40

client:
  generators: 10
  connections: 24

tenants:
  - name: anchor         # 15% of the load, on three gateways
    floor_rps: 27000
    rate_rps: 27000
    gateways: 3
    gateway_zipf: 0.5
    ids: uuidv7
    <<: &assured
      retries: 2
      prompt_tokens: {median: 56, sigma: 0.5, max: 512}
      output_tokens: {median: 14, sigma: 0.4, max: 48}
      shares: &shares {stream: 0.02, async: 0.005, duplicate: 0.002, disconnect: 0.001, lookup: 0.002, replay: 0.002, conflict: 0.0005, probe: 0.0005}
  - name: large
    count: 29
    zipf: 1
    floor_rps: 72700
    rate_rps: 62730
    gateway_zipf: 0.5
    arrivals: {process: gamma, cv: 2}
    <<: *assured
  - name: small          # floors from 14 to 75, most of them below the number of gateways
    count: 10
    zipf: 0.7
    floor_rps: 300
    rate_rps: 270
    <<: *assured
  - name: best-effort
    count: 360
    zipf: 1.1
    rate_rps: 90000
    gateway_zipf: 0.5
    arrivals: {process: gamma, cv: 2}
    retries: 1
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 14, sigma: 0.9, max: 1000}
    shares: {<<: *shares, cancel: 0.001}

phases:
  - {name: warm-up, duration: 5s, load: {all: 0.5}}
  - {name: peak, duration: 6s}
  - {name: pause-1, duration: 6s, faults: [{at: 1000ms, action: pause, target: shard-leader, duration: 1s}]}
  - {name: partition-1, duration: 6s, faults: [{at: 1080ms, action: partition, value: both, target: shard-leader, duration: 1s}]}
  - {name: disk-1, duration: 6s, faults: [{at: 1160ms, action: set, value: disk-stall, target: shard-leader, duration: 1s}]}
  - {name: kill-1, duration: 6s, faults: [{at: 1240ms, action: kill, target: shard-leader, duration: 1s}]}
  - {name: pause-2, duration: 6s, faults: [{at: 1320ms, action: pause, target: shard-leader, duration: 1s}]}
  - {name: partition-2, duration: 6s, faults: [{at: 1400ms, action: partition, value: both, target: shard-leader, duration: 1s}]}
  - {name: disk-2, duration: 6s, faults: [{at: 1480ms, action: set, value: disk-stall, target: shard-leader, duration: 1s}]}
  - {name: kill-2, duration: 6s, faults: [{at: 1560ms, action: kill, target: shard-leader, duration: 1s}]}
  - {name: pause-3, duration: 6s, faults: [{at: 1640ms, action: pause, target: shard-leader, duration: 1s}]}
  - {name: partition-3, duration: 6s, faults: [{at: 1720ms, action: partition, value: both, target: shard-leader, duration: 1s}]}
  - {name: disk-3, duration: 6s, faults: [{at: 1800ms, action: set, value: disk-stall, target: shard-leader, duration: 1s}]}
  - {name: kill-3, duration: 6s, faults: [{at: 1880ms, action: kill, target: shard-leader, duration: 1s}]}
