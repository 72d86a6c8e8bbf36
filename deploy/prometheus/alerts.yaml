# Scrape every node's --ops-listen address in a job named floorguard. Every replica of a shard counts the
# same records, so the rules take the maximum over guards.
groups:
  - name: floorguard
    rules:
      - alert: FloorguardShortfall
        expr: max by (model) (floorguard_shortfall_rps) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Live capacity of {{ $labels.model }} is {{ $value }} requests/s below its floors"
          runbook: docs/runbooks.md#floorguardshortfall
      - alert: FloorguardThinHeadroom
        expr: max by (model) (floorguard_headroom_rps) < 0.25 * max by (model) (floorguard_floor_sum_rps)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Capacity of {{ $labels.model }} is under 1.25 times its floors"
          runbook: docs/runbooks.md#floorguardthinheadroom
      - alert: FloorguardFloorMissed
        # increase() needs a sample from before the misses, which a long outage of the guards does not leave.
        # The age covers that. The last line excludes misses that were counted before Prometheus started.
        expr: >
          max by (tenant, model) (increase(floorguard_floor_missed_total[5m])) > 0
          or max by (tenant, model) (floorguard_floor_missed_total and floorguard_floor_missed_age_seconds < 300)
          and on () (up{job="floorguard"} offset 5m or min_over_time(up{job="floorguard"}[5m]) == 0)
        labels: {severity: critical}
        annotations:
          summary: "In-floor requests of {{ $labels.tenant }} were not admitted"
          runbook: docs/runbooks.md#floorguardfloormissed
      - alert: FloorguardFloorUnknown
        expr: >
          max by (tenant, model) (increase(floorguard_floor_unknown_total[5m])) > 0
          or max by (tenant, model) (floorguard_floor_unknown_total and floorguard_floor_unknown_age_seconds < 300)
          and on () (up{job="floorguard"} offset 5m or min_over_time(up{job="floorguard"}[5m]) == 0)
        labels: {severity: critical}
        annotations:
          summary: "Requests of {{ $labels.tenant }} that may be in-floor got guard_unavailable"
          runbook: docs/runbooks.md#floorguardfloorunknown
      - alert: FloorguardDeadlinesMissed
        expr: >
          max by (tenant, model) (increase(floorguard_deadline_missed_total[5m]) + floorguard_overdue_requests)
          > 0.001 * max by (tenant, model) (increase(floorguard_conforming_total[5m]) + floorguard_overdue_requests)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Conforming requests of {{ $labels.tenant }} keep failing or missing their deadline"
          runbook: docs/runbooks.md#floorguarddeadlinesmissed
      - alert: FloorguardNoGateway
        expr: max(floorguard_live_gateways) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway reaches a guard"
          runbook: docs/runbooks.md#floorguardnogateway
      - alert: FloorguardCountsIncomplete
        expr: min by (group) (floorguard_counts_incomplete) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} lacks a gateway's counts, so missed floors may be hidden"
          runbook: docs/runbooks.md#floorguardcountsincomplete
      - alert: FloorguardNoLeader
        # After a failover, the new leader's first sample can follow the old one's last by two scrape intervals.
        # Only a guard with a current catalog exports floorguard_reachable_replicas, and it counts itself. The third line
        # needs all replicas to be down or partitioned, and the fourth that none of the remaining ones knows a leader.
        expr: >
          (max by (group) (floorguard_is_leader) == 0 unless on (group) max_over_time(floorguard_is_leader[2m]) == 1)
          or max by (group) (floorguard_has_leader) == 0
          or max by (group) (floorguard_reachable_replicas) == 0
          or max by (group) (floorguard_has_leader and floorguard_reachable_replicas) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no reachable leader"
          runbook: docs/runbooks.md#floorguardnoleader
      - alert: FloorguardCommitsStalled
        # A deposed leader that is cut off resigns within seconds.
        expr: max by (group) (floorguard_commit_stall_seconds) > 2
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has a leader, but commits nothing"
          runbook: docs/runbooks.md#floorguardcommitsstalled
      - alert: FloorguardReplicaImpaired
        expr: floorguard_has_leader == 0 or floorguard_replica_recovering == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.group }} replica on {{ $labels.instance }} is cut off or recovering"
          runbook: docs/runbooks.md#floorguardreplicaimpaired
      - alert: FloorguardNodeDown
        expr: up{job="floorguard"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
          runbook: docs/runbooks.md#floorguardnodedown
      - alert: FloorguardGatewayCutOff
        expr: floorguard_gateway_catalog_age_seconds > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot reach the guards"
          runbook: docs/runbooks.md#floorguardgatewaycutoff
      - alert: FloorguardLearnerFallback
        expr: max by (group) (floorguard_learner_fallback) == 1
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "The baseline policy is in charge of {{ $labels.group }}"
          runbook: docs/runbooks.md#floorguardlearnerfallback
      - alert: FloorguardDiskFilling
        expr: floorguard_disk_free_bytes < 2 ^ 30 or predict_linear(floorguard_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 1 GiB free or fills within 6 hours"
          runbook: docs/runbooks.md#floorguarddiskfilling
      - alert: FloorguardResultStoreFailing
        expr: >-
          increase(floorguard_worker_result_store_errors_total[1m]) > 0
          or increase(floorguard_gateway_result_store_errors_total[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the result store"
          runbook: docs/runbooks.md#floorguardresultstorefailing
      - alert: FloorguardCertificateExpiring
        expr: floorguard_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          runbook: docs/runbooks.md#floorguardcertificateexpiring
      - alert: FloorguardContainedFault
        expr: increase(floorguard_scheduler_faults_total[1h]) > 0 or increase(floorguard_corrected_changes_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} replaced a faulty scheduler or corrected wrong reservations"
          runbook: docs/runbooks.md#floorguardcontainedfault
      - alert: FloorguardVoidedDecision
        expr: increase(floorguard_voided_decisions_total[1h]) > 0 or increase(floorguard_voided_records_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The ledger on {{ $labels.instance }} refused a decision of its own leader"
          runbook: docs/runbooks.md#floorguardvoideddecision
