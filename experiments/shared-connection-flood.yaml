# A contract shares one HTTP/2 connection with healthy load, and then with a flood that the gateway cannot read in time.
cluster: {gateways: 1, workers: 16, workers_per_process: 16, slots: 8, capacity_rps: 100, service_time_ms: 40, arguments: {gateway: [--gomaxprocs, "1"]}}
client: {generators: 1, connections: 1, protocol: http2, timeout: 5s, drain: 2s}
tenants:
  - {name: assured, count: 1, floor_rps: 300, rate_rps: 200, shares: {stream: 0.5}}
  - {name: flood, count: 1, rate_rps: 8000, prompt_tokens: {median: 2000, sigma: 0.3, max: 4000}}
phases:
  - {name: healthy, duration: 4s, load: {flood: 0.1}}
  - {name: flood, duration: 4s}
  - {name: starved, duration: 4s, faults: [{action: starve, value: 0.7, target: gateways, duration: 4s}]}
