# All 2,000 workers are replaced under load by ones with new names, and their disks are deleted. Nothing is excused.
# Zone a is drained with one command once its successors run. Zones b and c then get SIGTERM before theirs start, so
# some of their workers must wait for those. The load suits two cores.
cluster:
  zones: 3
  gateways: 2
  workers: 2000
  workers_per_process: 334
  slots: 2
  capacity_rps: 1
  service_time_ms: 600
  arguments: {worker: [--drain-timeout, 1m, --result-retention, 3s]}   # for the results of clients that have left

tenants:
  - name: assured
    count: 4
    zipf: 1
    floor_rps: 1000
    rate_rps: 1000
    deadline_ms: 3000
    retries: 2
    shares: &shares {stream: 0.15, async: 0.1, duplicate: 0.03, disconnect: 0.02}
  - {name: hobby, count: 8, zipf: 1, rate_rps: 300, shares: *shares}

phases:
  - {name: before, duration: 3s}
  - name: drain
    duration: 10s
    faults: [{at: 300ms, action: replace, target: zone-a, value: drain}]
  - name: stop
    duration: 15s
    faults:
      - {at: 300ms, action: replace, target: zone-b, value: stop}
      - {at: 300ms, action: replace, target: zone-c, value: stop}
