# Every field of the tenants file of 0.3.1.
settings:
  request_timeout: 5m
  queue_timeout: 5s
  request_id_retention: 12h
tenants:
  - name: acme
    require_idempotency_key: true
    contracts:
      - model: sim
        floor_rps: 100
        deadline_ms: 400
        burst: 20
        max_request_bytes: 65536
        floor_bytes_per_second: 1048576
        max_request_tokens: 2000
  - name: hobby
    weight: 2
