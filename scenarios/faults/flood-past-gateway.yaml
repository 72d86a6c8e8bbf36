# Tenants on two addresses of their own offer more attempts than one gateway thread can refuse, while leaders fail. Their
# connections fill the gateway and its second accept queue, and their clients time out. The contracts must notice none of it.
cluster: {gateways: 1, workers: 16, workers_per_process: 16, slots: 16, capacity_rps: 300, service_time_ms: 40, arguments: {gateway: [--max-connections, "4000", --gomaxprocs, "1"]}}
client: {generators: 3, timeout: 1s, drain: 5s}
limits: {max_lag: 1m} # the flood's generators fall behind

tenants:
  - {name: assured, count: 3, zipf: 1, floor_rps: 2000, rate_rps: 2000, generator: 1}
  - {name: light, count: 20, rate_rps: 400, generator: 1}
  - {name: flood, count: 4, rate_rps: 30000, generator: 2, last_generator: 3}

phases:
  - {name: normal, duration: 1s, load: {flood: 0.02}}
  - name: flood
    duration: 11s
    faults:
      - {at: 1300ms, action: kill, target: shard-leader, duration: 1s}
      - {at: 4950ms, action: pause, target: shard-leader, duration: 1s}
      - {at: 8600ms, action: partition, target: shard-leader, value: both, duration: 1s}
