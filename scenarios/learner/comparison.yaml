# The load of `go -C experiments run ./controls`, which applies each learner fault after the warm-up.
# Under `floorguard bench` it measures T7 with a healthy learner.
seed: 201
cluster:
  gateways: 2
  workers: 32
  workers_per_process: 16
  slots: 8
  capacity_rps: 100
  service_time_ms: 50
  arguments:
    # Speeds differ by up to 2.7 times, and each worker is better at either prompts or output.
    worker: [--worker-spread=0.5, --phase-spread=0.2, --prefill-share=0.2, --drift=0.1, --contention=0.1, --cancel-delay=20ms, --seed=201]

tenants:
  - name: assured
    count: 8
    zipf: 1
    floor_rps: 1600
    rate_rps: 1500
    prompt_tokens: &prompt {median: 56, sigma: 0.5, max: 512}
    output_tokens: &output {median: 14, sigma: 0.4, max: 48}
  - name: light
    count: 10
    rate_rps: 100
    prompt_tokens: *prompt
    output_tokens: *output
  - name: heavy
    count: 12
    zipf: 1.1
    rate_rps: 1000
    arrivals: {process: gamma, cv: 2}
    prompt_tokens: {median: 64, sigma: 0.8, max: 4000}
    output_tokens: {median: 16, sigma: 0.8, max: 1000}

phases:
  - {name: warm-up, duration: 4s}
  - {name: normal, duration: 8s}
  - {name: overload, duration: 8s, load: {heavy: 6}}
