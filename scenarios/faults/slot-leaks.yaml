# Requests end by disconnect, cancel, timeout, a changed body and the death of a worker and a gateway.
# Then the floor needs most of the slots.
cluster: {gateways: 3, workers: 2, slots: 8, capacity_rps: 100, service_time_ms: 50}
client: {timeout: 2s}

tenants:
  - {name: assured, floor_rps: 200, rate_rps: 200, arrivals: {process: uniform}}
  - {name: hobby, count: 4, rate_rps: 200, shares: {stream: 0.4, cancel: 0.3, disconnect: 0.5, conflict: 0.2}}

phases:
  - name: endings
    duration: 6s
    load: {assured: 0}
    faults:
      - {at: 800ms, action: kill, target: gateway-1, duration: 500ms}
      - {at: 2100ms, action: restart, target: worker-1}
      - {at: 3300ms, action: pause, target: gateway-2, duration: 2500ms}
  - name: quiet
    duration: 5s
    load: {all: 0}
  - name: full-floor
    duration: 3s
    load: {hobby: 0}
