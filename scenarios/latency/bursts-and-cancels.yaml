# No worker may run more than its slots. First 500 long requests arrive at once, with room for 10.
# Then most requests are cancelled or abandoned, through 8 gateways, on workers that take 2 s to stop one.
cluster:
  gateways: 8
  workers: 2
  slots: 5
  capacity_rps: 50
  service_time_ms: 50
  arguments: {worker: [--cancel-delay, 2s]}

tenants:
  - name: burst
    rate_rps: 500
    arrivals: {process: uniform, burst_width: 1ms}
    output_tokens: {median: 700}
  - name: cancels
    count: 8
    rate_rps: 200
    output_tokens: {median: 1000}
    shares: {stream: 0.5, cancel: 0.45, disconnect: 0.9}

phases:
  - {name: burst, duration: 4s, load: {cancels: 0}}
  - {name: cancels, duration: 10s, load: {burst: 0}}
