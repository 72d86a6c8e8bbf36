# The test restarts the nodes itself, and declares no fault, so the checker excuses nothing.
client: {balancer: haproxy}

tenants:
  - name: assured
    count: 4
    floor_rps: 100
    rate_rps: 120
    retries: 3
    shares: &shares {stream: 0.15, async: 0.05, duplicate: 0.03, lookup: 0.05, replay: 0.1, conflict: 0.01}
  - {name: hobby, count: 4, rate_rps: 40, retries: 3, shares: *shares}

phases:
  - {name: upgrade, duration: 30s}
