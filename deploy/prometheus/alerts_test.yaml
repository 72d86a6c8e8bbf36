# Each alert is silent for the first 9 minutes and fires at minute 30.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'floorguard_shortfall_rps{model="m"}', values: 0x9 50x20}
    alert_rule_test:
      - {alertname: FloorguardShortfall, eval_time: 9m}
      - alertname: FloorguardShortfall
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, model: m}
            exp_annotations:
              summary: Live capacity of m is 50 requests/s below its floors
              runbook: docs/runbooks.md#floorguardshortfall
  - interval: 1m
    input_series:
      - {series: 'floorguard_headroom_rps{model="m"}', values: 25x9 24x20}
      - {series: 'floorguard_floor_sum_rps{model="m"}', values: 100x30}
    alert_rule_test:
      - {alertname: FloorguardThinHeadroom, eval_time: 9m}
      - alertname: FloorguardThinHeadroom
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, model: m}
            exp_annotations:
              summary: Capacity of m is under 1.25 times its floors
              runbook: docs/runbooks.md#floorguardthinheadroom
  - interval: 1m
    input_series:
      - {series: 'floorguard_floor_missed_total{tenant="a",model="m"}', values: 0x9 0+1x20}
    alert_rule_test:
      - {alertname: FloorguardFloorMissed, eval_time: 9m}
      - alertname: FloorguardFloorMissed
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, model: m, tenant: a}
            exp_annotations:
              summary: In-floor requests of a were not admitted
              runbook: docs/runbooks.md#floorguardfloormissed
  - interval: 1m
    input_series:
      - {series: 'floorguard_floor_unknown_total{tenant="a",model="m"}', values: 0x9 0+1x20}
    alert_rule_test:
      - {alertname: FloorguardFloorUnknown, eval_time: 9m}
      - alertname: FloorguardFloorUnknown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, model: m, tenant: a}
            exp_annotations:
              summary: Requests of a that may be in-floor got guard_unavailable
              runbook: docs/runbooks.md#floorguardfloorunknown
  - interval: 1m
    input_series:
      # Tenant a misses few requests, but half of them. Tenant b stays within 0.1%, and tenant c's never end.
      - {series: 'floorguard_deadline_missed_total{tenant="a",model="m"}', values: 0x9 0+1x20}
      - {series: 'floorguard_conforming_total{tenant="a",model="m"}', values: 0+2x30}
      - {series: 'floorguard_overdue_requests{tenant="a",model="m"}', values: 0x30}
      - {series: 'floorguard_deadline_missed_total{tenant="b",model="m"}', values: 0+20x30}
      - {series: 'floorguard_conforming_total{tenant="b",model="m"}', values: 0+60000x30}
      - {series: 'floorguard_overdue_requests{tenant="b",model="m"}', values: 0x30}
      - {series: 'floorguard_deadline_missed_total{tenant="c",model="m"}', values: 0x30}
      - {series: 'floorguard_conforming_total{tenant="c",model="m"}', values: 0x30}
      - {series: 'floorguard_overdue_requests{tenant="c",model="m"}', values: 0x9 3x20}
    alert_rule_test:
      - {alertname: FloorguardDeadlinesMissed, eval_time: 9m}
      - alertname: FloorguardDeadlinesMissed
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, model: m, tenant: a}
            exp_annotations:
              summary: Conforming requests of a keep failing or missing their deadline
              runbook: docs/runbooks.md#floorguarddeadlinesmissed
          - exp_labels: {severity: warning, model: m, tenant: c}
            exp_annotations:
              summary: Conforming requests of c keep failing or missing their deadline
              runbook: docs/runbooks.md#floorguarddeadlinesmissed
  - interval: 1m
    input_series:
      - {series: 'floorguard_live_gateways{instance="a"}', values: 0x30}
      - {series: 'floorguard_live_gateways{instance="b"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: FloorguardNoGateway, eval_time: 9m}
      - alertname: FloorguardNoGateway
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No gateway reaches a guard
              runbook: docs/runbooks.md#floorguardnogateway
  - interval: 1m
    input_series:
      - {series: 'floorguard_counts_incomplete{group="shard-0",instance="a"}', values: 1x30}
      - {series: 'floorguard_counts_incomplete{group="shard-0",instance="b"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: FloorguardCountsIncomplete, eval_time: 9m}
      - alertname: FloorguardCountsIncomplete
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, group: shard-0}
            exp_annotations:
              summary: shard-0 lacks a gateway's counts, so missed floors may be hidden
              runbook: docs/runbooks.md#floorguardcountsincomplete
  - interval: 1m
    input_series:
      - {series: 'floorguard_has_leader{group="shard-0"}', values: 1x9 0x20}
      - {series: 'floorguard_is_leader{group="shard-0"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: FloorguardNoLeader, eval_time: 9m}
      - alertname: FloorguardNoLeader
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, group: shard-0}
            exp_annotations:
              summary: shard-0 has no reachable leader
              runbook: docs/runbooks.md#floorguardnoleader
  - interval: 1m
    input_series:
      - {series: 'floorguard_commit_stall_seconds{group="shard-0",instance="g"}', values: 0.004x9 30+60x20}
    alert_rule_test:
      - {alertname: FloorguardCommitsStalled, eval_time: 9m}
      - alertname: FloorguardCommitsStalled
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, group: shard-0}
            exp_annotations:
              summary: shard-0 has a leader, but commits nothing
              runbook: docs/runbooks.md#floorguardcommitsstalled
  - interval: 1m
    input_series:
      - {series: 'floorguard_replica_recovering{group="control",instance="g"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: FloorguardReplicaImpaired, eval_time: 9m}
      - alertname: FloorguardReplicaImpaired
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, group: control, instance: g}
            exp_annotations:
              summary: The control replica on g is cut off or recovering
              runbook: docs/runbooks.md#floorguardreplicaimpaired
  - interval: 1m
    input_series:
      - {series: 'up{job="floorguard",instance="g"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: FloorguardNodeDown, eval_time: 9m}
      - alertname: FloorguardNodeDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: floorguard, instance: g}
            exp_annotations:
              summary: g does not answer scrapes
              runbook: docs/runbooks.md#floorguardnodedown
  - interval: 1m
    input_series:
      - {series: 'floorguard_gateway_catalog_age_seconds{instance="g"}', values: 0.1x9 60x20}
    alert_rule_test:
      - {alertname: FloorguardGatewayCutOff, eval_time: 9m}
      - alertname: FloorguardGatewayCutOff
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, instance: g}
            exp_annotations:
              summary: Gateway g cannot reach the guards
              runbook: docs/runbooks.md#floorguardgatewaycutoff
  - interval: 1m
    input_series:
      - {series: 'floorguard_learner_fallback{group="shard-0"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: FloorguardLearnerFallback, eval_time: 9m}
      - alertname: FloorguardLearnerFallback
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: info, group: shard-0}
            exp_annotations:
              summary: The baseline policy is in charge of shard-0
              runbook: docs/runbooks.md#floorguardlearnerfallback
  - interval: 1m
    input_series:
      - {series: 'floorguard_disk_free_bytes{instance="g"}', values: 1e11x9 1e8x20}
    alert_rule_test:
      - {alertname: FloorguardDiskFilling, eval_time: 9m}
      - alertname: FloorguardDiskFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, instance: g}
            exp_annotations:
              summary: The disk of g has under 1 GiB free or fills within 6 hours
              runbook: docs/runbooks.md#floorguarddiskfilling
  - interval: 15s
    input_series:
      - {series: 'floorguard_worker_result_store_errors_total{instance="w"}', values: 0+1x40}
      - {series: 'floorguard_gateway_result_store_errors_total{instance="g"}', values: 0 1x40}
    alert_rule_test:
      - {alertname: FloorguardResultStoreFailing, eval_time: 1m}
      - alertname: FloorguardResultStoreFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, instance: w}
            exp_annotations:
              summary: w cannot use the result store
              runbook: docs/runbooks.md#floorguardresultstorefailing
  - interval: 1m
    input_series:
      - {series: 'floorguard_certificate_expiry_timestamp_seconds{instance="g"}', values: 2592600x30}
    alert_rule_test:
      - {alertname: FloorguardCertificateExpiring, eval_time: 9m}
      - alertname: FloorguardCertificateExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: g}
            exp_annotations:
              summary: The certificate of g expires within 30 days
              runbook: docs/runbooks.md#floorguardcertificateexpiring
  - interval: 1m
    input_series:
      - {series: 'floorguard_voided_decisions_total{instance="g"}', values: 0x9 1x20}
      - {series: 'floorguard_scheduler_faults_total{instance="g"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: FloorguardContainedFault, eval_time: 9m}
      - alertname: FloorguardContainedFault
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: g}
            exp_annotations:
              summary: g replaced a faulty scheduler or corrected wrong reservations
              runbook: docs/runbooks.md#floorguardcontainedfault
      - {alertname: FloorguardVoidedDecision, eval_time: 9m}
      - alertname: FloorguardVoidedDecision
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: g}
            exp_annotations:
              summary: The ledger on g refused a decision of its own leader
              runbook: docs/runbooks.md#floorguardvoideddecision
  - name: all guards of a shard are down
    interval: 1m
    input_series:
      - {series: 'floorguard_is_leader{group="shard-1",instance="b"}', values: 1x9 stale}
      - {series: 'floorguard_reachable_replicas{group="shard-1",instance="a"}', values: 3x9 0x20}
      # The guards of shard-2 have not been scraped, and shard-3 has a leader that guard a does not reach.
      - {series: 'floorguard_reachable_replicas{group="shard-2",instance="a"}', values: 3x30}
      - {series: 'floorguard_reachable_replicas{group="shard-3",instance="a"}', values: 0x30}
      - {series: 'floorguard_is_leader{group="shard-3",instance="c"}', values: 1x30}
      # A replica with a current catalog counts itself.
      - {series: 'floorguard_reachable_replicas{group="shard-3",instance="c"}', values: 1x30}
    alert_rule_test: &unreachable_shard_alerts
      - {alertname: FloorguardNoLeader, eval_time: 9m}
      - alertname: FloorguardNoLeader
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, group: shard-1}
            exp_annotations:
              summary: shard-1 has no reachable leader
              runbook: docs/runbooks.md#floorguardnoleader
  - name: a shard with a leader is partitioned from the other guards
    interval: 1m
    input_series:
      - {series: 'floorguard_is_leader{group="shard-1",instance="b"}', values: 1x30}
      - {series: 'floorguard_has_leader{group="shard-1",instance="b"}', values: 1x30}
      - {series: 'floorguard_reachable_replicas{group="shard-1",instance="b"}', values: 3x9 stale}
      - {series: 'floorguard_reachable_replicas{group="shard-1",instance="a"}', values: 3x9 0x20}
    alert_rule_test: *unreachable_shard_alerts
  - name: the new leader of a failover is scraped long after the old one
    interval: 15s
    input_series:
      - {series: 'floorguard_is_leader{group="shard-1",instance="a"}', values: 1x38 stale}
      - {series: 'floorguard_is_leader{group="shard-1",instance="b"}', values: 0x44 1x9}
      - {series: 'floorguard_has_leader{group="shard-1",instance="b"}', values: 1x54}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m}
  - name: the first sample after a long outage has all misses
    interval: 1m
    input_series:
      # The guard returns at a new address, so its up series has no 0.
      - {series: 'up{job="floorguard",instance="gateway"}', values: 1x40}
      - &missed {series: 'floorguard_floor_missed_total{tenant="a",model="m"}', values: _x29 7x10}
      - &missed_age {series: 'floorguard_floor_missed_age_seconds{tenant="a",model="m"}', values: _x29 5+60x10}
      - &unknown {series: 'floorguard_floor_unknown_total{tenant="a",model="m"}', values: _x29 7x10}
      - &unknown_age {series: 'floorguard_floor_unknown_age_seconds{tenant="a",model="m"}', values: _x29 5+60x10}
    alert_rule_test: &outage_alerts
      - alertname: FloorguardFloorMissed
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, model: m, tenant: a}
            exp_annotations:
              summary: In-floor requests of a were not admitted
              runbook: docs/runbooks.md#floorguardfloormissed
      - alertname: FloorguardFloorUnknown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, model: m, tenant: a}
            exp_annotations:
              summary: Requests of a that may be in-floor got guard_unavailable
              runbook: docs/runbooks.md#floorguardfloorunknown
      - {alertname: FloorguardFloorMissed, eval_time: 35m}
      - {alertname: FloorguardFloorUnknown, eval_time: 35m}
  - name: Prometheus starts during that outage
    interval: 1m
    input_series: [{series: 'up{job="floorguard"}', values: _x27 0 0 1x10}, *missed, *missed_age, *unknown, *unknown_age]
    alert_rule_test: *outage_alerts
  - name: Prometheus starts after the misses
    interval: 1m
    input_series: [{series: 'up{job="floorguard"}', values: _x29 1x10}, *missed, *missed_age, *unknown, *unknown_age]
    alert_rule_test:
      - {alertname: FloorguardFloorMissed, eval_time: 30m}
      - {alertname: FloorguardFloorUnknown, eval_time: 30m}
      - {alertname: FloorguardFloorMissed, eval_time: 34m}
      - {alertname: FloorguardFloorUnknown, eval_time: 34m}
