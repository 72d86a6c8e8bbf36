# T8 at the peak rate: unequal.yaml with 180,000 requests/s through 64 gateways to 2,000 workers. It needs 32 cores.
# The learners are killed for the last phase. Compare the phases `learned` and `baseline`.
seed: 301
cluster:
  gateways: 64
  learners: 2
  workers: 2000
  workers_per_process: 250
  slots: 12
  capacity_rps: 150
  service_time_ms: 50
  arguments:
    worker: [--worker-spread=0.5, --phase-spread=0.2, --prefill-share=0.2, --drift=0.1, --contention=0.1, --seed=301]

client:
  generators: 10
  connections: 24

tenants:
  - name: assured
    count: 40
    zipf: 1
    floor_rps: 80000
    rate_rps: 65000
    deadline_ms: 500
    prompt_tokens: {median: 56, sigma: 0.5, max: 512}
    output_tokens: {median: 14, sigma: 0.4, max: 48}
  - name: best-effort
    count: 360
    zipf: 1.1
    rate_rps: 115000
    arrivals: {process: gamma, cv: 2}
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 16, sigma: 0.8, max: 1000}

phases:
  - {name: warm-up, duration: 4s, load: {all: 0.5}}
  - {name: learned, duration: 8s}
  - {name: switch, duration: 1s, faults: [{action: kill, target: learners}]}
  - {name: baseline, duration: 8s}
