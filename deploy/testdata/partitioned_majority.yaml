# The replicas of shard-1 are a, b and c. From minute 10, b and c are partitioned from all other nodes and still scraped.
# They keep their leader, and export no floorguard_reachable_replicas because their catalogs are stale.
rule_files: [../prometheus/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'floorguard_is_leader{group="shard-1",instance="a"}', values: 0x30}
      - {series: 'floorguard_is_leader{group="shard-1",instance="b"}', values: 1x30}
      - {series: 'floorguard_is_leader{group="shard-1",instance="c"}', values: 0x30}
      - {series: 'floorguard_has_leader{group="shard-1",instance="a"}', values: 1x9 0x20}
      - {series: 'floorguard_has_leader{group="shard-1",instance="b"}', values: 1x30}
      - {series: 'floorguard_has_leader{group="shard-1",instance="c"}', values: 1x30}
      - {series: 'floorguard_reachable_replicas{group="shard-1",instance="control"}', values: 3x9 1x20}
      - {series: 'floorguard_reachable_replicas{group="shard-1",instance="a"}', values: 3x9 1x20}
      - {series: 'floorguard_reachable_replicas{group="shard-1",instance="b"}', values: 3x9 stale}
      - {series: 'floorguard_reachable_replicas{group="shard-1",instance="c"}', values: 3x9 stale}
    promql_expr_test:
      - {expr: 'group(ALERTS{alertstate="firing",severity="critical"})', eval_time: 9m}
      - expr: group(ALERTS{alertstate="firing",severity="critical"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]
  - name: an impaired minority raises no critical alert
    interval: 1m
    input_series:
      # Guard a of shard-1 is partitioned from all nodes.
      - {series: 'floorguard_has_leader{group="shard-1",instance="a"}', values: 0x9}
      - {series: 'floorguard_has_leader{group="shard-1",instance="b"}', values: 1x9}
      - {series: 'floorguard_reachable_replicas{group="shard-1",instance="b"}', values: 2x9}
      # Guard d of shard-2 reaches only the control group.
      - {series: 'floorguard_has_leader{group="shard-2",instance="d"}', values: 0x9}
      - {series: 'floorguard_reachable_replicas{group="shard-2",instance="d"}', values: 1x9}
      - {series: 'floorguard_has_leader{group="shard-2",instance="e"}', values: 1x9}
      - {series: 'floorguard_reachable_replicas{group="shard-2",instance="e"}', values: 2x9}
      # The only guard of shard-3 was scraped during a failover of the control group.
      - {series: 'floorguard_has_leader{group="shard-3",instance="f"}', values: 1x9}
      - {series: 'floorguard_reachable_replicas{group="shard-3",instance="b"}', values: 1x9}
    promql_expr_test:
      - {expr: 'group(ALERTS{severity="critical"})', eval_time: 9m}
