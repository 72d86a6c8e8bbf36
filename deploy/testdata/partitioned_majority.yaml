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
