# T8: population latency with a healthy learner against the baseline policy, on unequal workers and
# requests. The learner is killed for the last phase. Compare the phases `learned` and `baseline`.
seed: 101
cluster:
  gateways: 2
  workers: 64
  workers_per_process: 32
  slots: 8
  capacity_rps: 100
  service_time_ms: 50
  arguments:
    # Speeds differ by up to 2.7 times, and each worker is better at either prompts or output.
    worker: [--worker-spread=0.5, --phase-spread=0.2, --prefill-share=0.2, --drift=0.1, --contention=0.1, --seed=101]

tenants:
  - name: assured
    count: 8
    zipf: 1
    floor_rps: 2000
    rate_rps: 1600
    deadline_ms: 500
    prompt_tokens: {median: 56, sigma: 0.5, max: 512}
    output_tokens: {median: 14, sigma: 0.4, max: 48}
  - name: best-effort
    count: 32
    zipf: 1.1
    rate_rps: 2800
    arrivals: {process: gamma, cv: 2}
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 16, sigma: 0.8, max: 1000}

phases:
  - {name: warm-up, duration: 5s}
  - {name: learned, duration: 10s}
  - {name: switch, duration: 1s, faults: [{action: kill, target: learners}]}
  - {name: baseline, duration: 10s}
