# An overload, a learner that mislabels 30% of assured requests and then hangs, and a leader kill.
# It takes about 35 s and fits on 2 cores.
cluster:
  gateways: 2
  workers: 4
  slots: 8
  capacity_rps: 125      # 500 requests/s in all, twice the sum of the floors
  service_time_ms: 30

tenants:
  - name: acme           # offers a little more than its floor, mostly to one gateway
    floor_rps: 200
    rate_rps: 210
    gateway_zipf: 2
    retries: 2
    ids: uuidv7
    output_tokens: {median: 14, sigma: 0.4, max: 48}
    shares: &shares {stream: 0.1, async: 0.03, duplicate: 0.02, disconnect: 0.01, lookup: 0.02, replay: 0.02, conflict: 0.01, probe: 0.01}
  - name: assured        # floors from 4 to 23
    count: 5
    zipf: 1.2
    floor_rps: 50
    rate_rps: 45
    arrivals: {process: gamma, cv: 1.5}
    retries: 2
    shares: *shares
  - name: hobby
    count: 10
    zipf: 1.2
    rate_rps: 100
    retries: 1
    prompt_tokens: {median: 64, sigma: 0.8, max: 2000}
    output_tokens: {median: 16, sigma: 0.9, max: 400}
    shares: {<<: *shares, cancel: 0.01}

phases:
  - name: normal
    duration: 5s
  - name: overload
    duration: 6s
    load: &overload {hobby: 8}
  - name: mislabel
    duration: 6s
    load: *overload
    faults:
      - {action: set, target: learners, value: mislabel=0.3, duration: 6s}
  - name: hang
    duration: 6s
    load: *overload
    faults:
      - {action: set, target: learners, value: hang, duration: 6s}
  - name: leader-kill
    duration: 7s
    load: *overload
    faults:
      - {at: 1500ms, action: kill, target: shard-leader, duration: 3s}
