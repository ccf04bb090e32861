# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  # A replica on n1 diverged at 60 s, and the replicas of shard 2 are disputed.
  - interval: 1m
    input_series:
      - {series: 'up{job="lagbound", instance="n1"}', values: 1x20}
      - {series: 'lagbound_last_divergence_timestamp_seconds{job="lagbound", instance="n1"}', values: 0 60x19}
      - {series: 'lagbound_last_divergence_timestamp_seconds{job="lagbound", instance="n2"}', values: 0x20}
      - {series: 'lagbound_replica_disputed{job="lagbound", instance="n2", shard="1"}', values: 0x20}
      - {series: 'lagbound_replica_disputed{job="lagbound", instance="n2", shard="2"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, shard, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="LagboundReplicaDiverged", instance="n1"}', value: 1}
          - {labels: '{alertname="LagboundReplicasDisputed", shard="2"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LagboundReplicasDisputed"}', value: 1}
  # Shard 1 is healthy. Shard 2 has no leader, and a recovering replica whose lag is no alert.
  - interval: 1m
    input_series:
      - {series: 'up{job="lagbound", instance="n1"}', values: 1x20}
      - {series: 'lagbound_index_lag_bound_seconds{job="lagbound", instance="n1"}', values: 5x20}
      - {series: 'lagbound_replication_factor{job="lagbound", instance="n1"}', values: 1x20}
      - {series: 'lagbound_replica_serving{job="lagbound", instance="n1", shard="1"}', values: 1x20}
      - {series: 'lagbound_replica_serving{job="lagbound", instance="n1", shard="2"}', values: 0x20}
      - {series: 'lagbound_replica_is_leader{job="lagbound", instance="n1", shard="1"}', values: 1x20}
      - {series: 'lagbound_replica_is_leader{job="lagbound", instance="n1", shard="2"}', values: 0x20}
      - {series: 'lagbound_replica_index_lag_seconds{job="lagbound", instance="n1", shard="1"}', values: 1x10 4.5x9}
      - {series: 'lagbound_replica_index_lag_seconds{job="lagbound", instance="n1", shard="2"}', values: 60x20}
      - {series: 'lagbound_purge_deleted_records{job="lagbound", instance="n1", purge_id="1"}', values: 0+100x20}
      - {series: 'lagbound_purge_deleted_records{job="lagbound", instance="n1", purge_id="2"}', values: 7x20}
    promql_expr_test:
      - expr: count by (alertname, shard, purge_id) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="LagboundShardWithoutLeader", shard="2"}', value: 1}
      - expr: count by (alertname, shard, purge_id) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LagboundShardWithoutLeader", shard="2"}', value: 1}
          - {labels: '{alertname="LagboundShardUnderReplicated", shard="2"}', value: 1}
          - {labels: '{alertname="LagboundLagNearBound", shard="1"}', value: 1}
          - {labels: '{alertname="LagboundPurgeStalled", purge_id="2"}', value: 1}
  # n1 restarts on an empty directory at 2 m, and n2 at 5 m.
  - interval: 1m
    input_series:
      - {series: 'up{job="lagbound", instance="n1"}', values: 1x10}
      - {series: 'lagbound_ready{job="lagbound", instance="n1"}', values: 1 1 0x8}
      - {series: 'lagbound_ready{job="lagbound", instance="n2"}', values: 1x4 0x5}
      - {series: 'lagbound_index_lag_bound_seconds{job="lagbound", instance="n1"}', values: 5 5 stale}
      - {series: 'lagbound_index_lag_bound_seconds{job="lagbound", instance="n2"}', values: 5x4 stale}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="LagboundClusterDown"}', value: 1}]
  # n1 is down from 1 m, n2 from 6 m, and service discovery removes both at 11 m.
  - interval: 1m
    input_series:
      - {series: 'up{job="lagbound", instance="n1"}', values: 1 0x9 stale}
      - {series: 'up{job="lagbound", instance="n2"}', values: 1x5 0x4 stale}
    promql_expr_test:
      - {expr: &critical 'count by (alertname) (ALERTS{alertstate="firing", severity="critical"})', eval_time: 5m, exp_samples: []}
      - {expr: *critical, eval_time: 8m, exp_samples: [{labels: '{alertname="LagboundClusterDown"}', value: 1}]}
      - {expr: *critical, eval_time: 40m, exp_samples: [{labels: '{alertname="LagboundClusterDown"}', value: 1}]}
  # Every replica of shard 2 is down from 2 m, and n1 loses its own at 6 m. A split precedes the metadata at 1 m.
  - interval: 1m
    input_series:
      - {series: 'up{job="lagbound", instance="n1"}', values: 1x10}
      - {series: 'lagbound_shards{job="lagbound", instance="n1"}', values: 1 1 2x8}
      - {series: 'lagbound_replica_is_leader{job="lagbound", instance="n1", shard="1"}', values: 1x5 stale}
      - {series: 'lagbound_replica_is_leader{job="lagbound", instance="n2", shard="2"}', values: 1 1 stale}
    promql_expr_test:
      - {expr: *critical, eval_time: 2m, exp_samples: []}
      - {expr: *critical, eval_time: 3m, exp_samples: [{labels: '{alertname="LagboundShardWithoutLeader"}', value: 1}]}
      - {expr: *critical, eval_time: 9m, exp_samples: [{labels: '{alertname="LagboundShardWithoutLeader"}', value: 1}]}
  # n1 waits briefly at 1 m, and from 4 m until it is resumed at 7 m.
  - interval: 1m
    input_series:
      - {series: 'up{job="lagbound", instance="n1"}', values: 1x10}
      - {series: 'lagbound_awaiting_confirmation{job="lagbound", instance="n1"}', values: 0 1 0 0 1 1 1 0x3}
    promql_expr_test:
      - {expr: *critical, eval_time: 1m, exp_samples: []}
      - {expr: *critical, eval_time: 5m, exp_samples: [{labels: '{alertname="LagboundNodeAwaitsConfirmation"}', value: 1}]}
      - {expr: *critical, eval_time: 8m, exp_samples: []}
  # n1 is upgraded at 10 m and n2 at 40 m, and the upgrade is finalized at 90 m.
  - interval: 1m
    input_series:
      - {series: 'up{job="lagbound", instance="n1"}', values: 1x100}
      - {series: 'lagbound_upgrade_pending{job="lagbound", instance="n1"}', values: _x10 1x79 0x10}
      - {series: 'lagbound_upgrade_pending{job="lagbound", instance="n2"}', values: _x40 1x49 0x10}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 65m, exp_samples: []}
      - {expr: *firing, eval_time: 75m, exp_samples: [{labels: '{alertname="LagboundUpgradePending"}', value: 1}]}
      - {expr: *firing, eval_time: 95m, exp_samples: []}
  # The recall on n1 stays low, and n2 has raised its effort.
  - interval: 1m
    input_series:
      - {series: 'up{job="lagbound", instance="n1"}', values: 1x40}
      - {series: 'lagbound_search_recall{job="lagbound", instance="n1"}', values: 0.9x40}
      - {series: 'lagbound_search_recall{job="lagbound", instance="n2"}', values: 0.9x10 0.98x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="LagboundSearchRecallLow", instance="n1"}', value: 1}
