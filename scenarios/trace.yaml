# Request sizes and arrivals from a trace in the Azure or Mooncake CSV format:
#
#   floorguard bench --scenario scenarios/trace.yaml --trace FILE.csv
#
# Each tenant loops over the trace from its own offset, with the gaps scaled to its rate. Token counts
# are scaled down and capped, because the simulator's unit request has 64 prompt and 16 output tokens.
cluster:
  gateways: 4
  workers: 16
  workers_per_process: 4
  slots: 8
  capacity_rps: 100
  service_time_ms: 40

tenants:
  - name: assured
    count: 8
    zipf: 1
    floor_rps: 800
    rate_rps: 600
    gateway_zipf: 1
    retries: 2
    arrivals: {process: trace}
    trace: {prompt_scale: 0.04, output_scale: 0.15}
    prompt_tokens: {max: 256}
    output_tokens: {max: 32}
    shares: &shares {stream: 0.1, async: 0.02, duplicate: 0.01, disconnect: 0.005, lookup: 0.01, replay: 0.01, probe: 0.005}
  - name: best-effort
    count: 32
    zipf: 1.1
    rate_rps: 500
    retries: 1
    arrivals: {process: trace}
    trace: {prompt_scale: 0.05, output_scale: 0.2}
    prompt_tokens: {max: 4000}
    output_tokens: {max: 400}
    shares: *shares

phases:
  - name: normal
    duration: 10s
  - name: overload
    duration: 10s
    load: &overload {best-effort: 10}
  - name: learner-faults
    duration: 10s
    load: *overload
    faults:
      - {action: set, target: learners, value: miscalibrate=0.1}
      - {at: 5s, action: set, target: learners, value: delay=500ms, duration: 5s}
  - name: leader-pause
    duration: 10s
    load: *overload
    faults:
      - {at: 2400ms, action: pause, target: shard-leader, duration: 3s}
