# Workers die and stop while long streams wait for, or have had, their first tokens.
cluster: {gateways: 2, workers: 3, slots: 32, capacity_rps: 100, service_time_ms: 30}

tenants:
  - {name: assured, floor_rps: 60, rate_rps: 50, output_tokens: {median: 400}, shares: {stream: 1, lookup: 1}}

phases:
  - name: streams
    duration: 5s
    faults:
      - {at: 1200ms, action: kill, target: worker-1, duration: 1s}
      - {at: 2900ms, action: pause, target: worker-2}
      - {at: 3000ms, action: kill, target: worker-2, duration: 1s}
