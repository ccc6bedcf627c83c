# Run with `promtool test rules`. Each test lists all alerts that fire.
rule_files: [alerts.yml]

tests:
  - name: one dead replica only warns, and a dead region is critical
    interval: 1m
    input_series:
      - { series: 'up{job="latchdb", region="eu", instance="eu-1"}', values: 0x10 }
      - { series: 'up{job="latchdb", region="eu", instance="eu-2"}', values: 1x10 }
      - { series: 'latchdb_ready{region="eu", instance="eu-2"}', values: 1x10 }
      - { series: 'up{job="latchdb", region="us", instance="us-1"}', values: 0x10 }
    promql_expr_test:
      - expr: &firing count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbReplicaDown", region="eu"}', value: 1 }
          - { labels: '{alertname="LatchdbReplicaDown", region="us"}', value: 1 }
          - { labels: '{alertname="LatchdbRegionRefusesUpdates", region="us"}', value: 1 }

  - name: a keyspace alerts once for all regions, and not for a minority of replicas
    interval: 1m
    input_series:
      - { series: 'latchdb_ready{region="eu", instance="eu-1"}', values: 1x10 }
      - series: 'latchdb_keyspace_refusing_updates{region="eu", instance="eu-1", keyspace="wins", reason="sealing"}'
        values: 1x10
      - { series: 'latchdb_ready{region="us", instance="us-1"}', values: 1x10 }
      - series: 'latchdb_keyspace_refusing_updates{region="us", instance="us-1", keyspace="wins", reason="sealing"}'
        values: 1x10
      - { series: 'latchdb_ready{region="ap", instance="ap-1"}', values: 1x10 }
      - series: 'latchdb_keyspace_refusing_updates{region="ap", instance="ap-1", keyspace="rounds", reason="sealing"}'
        values: 1x10
      - { series: 'latchdb_ready{region="ap", instance="ap-2"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbKeyspaceRefusesUpdates"}', value: 1 }

  - name: sustained overload alerts early, and a burst or a move does not
    interval: 1m
    input_series:
      - { series: 'latchdb_refusals_total{region="eu", instance="eu-1", reason="backlogged"}', values: 0+900x10 }
      - { series: 'latchdb_alarms{region="eu", instance="eu-1"}', values: 1x10 }
      - { series: 'latchdb_refusals_total{region="us", instance="us-1", reason="backlogged"}', values: 0 0 900x8 }
      - { series: 'latchdb_alarms{region="us", instance="us-1"}', values: 0x10 }
      - series: 'latchdb_refusals_total{region="eu", instance="eu-1", reason="keyspace_unavailable"}'
        values: 0+900x10
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="LatchdbOverloaded", region="eu"}', value: 1 }
          - { labels: '{alertname="LatchdbAlarm", region="eu"}', value: 1 }

  - name: seals are not stalled where half of the replicas make progress
    interval: 1m
    input_series:
      - { series: 'latchdb_closed_keys{region="eu", instance="eu-1"}', values: 9x10 }
      - { series: 'latchdb_seal_lag_seconds{region="eu", instance="eu-1"}', values: 1x10 }
      - { series: 'latchdb_closed_keys{region="us", instance="us-1"}', values: 9x10 }
      - { series: 'latchdb_seal_lag_seconds{region="us", instance="us-1"}', values: 90x10 }
      - { series: 'latchdb_closed_keys{region="us", instance="us-2"}', values: 9x10 }
      - { series: 'latchdb_seal_lag_seconds{region="us", instance="us-2"}', values: 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbSealsStalled", region="eu"}', value: 1 }

  - name: seals are stalled despite a replica that is cut off, and after a restore
    interval: 1m
    input_series:
      - { series: 'latchdb_closed_keys{region="eu", instance="1"}', values: 0x10 }
      - { series: 'latchdb_closed_keys{region="eu", instance="2"}', values: 9x10 }
      - { series: 'latchdb_seal_lag_seconds{region="eu", instance="2"}', values: 90x10 }
      - { series: 'latchdb_closed_keys{region="eu", instance="3"}', values: 9x10 }
      - { series: 'latchdb_seal_lag_seconds{region="eu", instance="3"}', values: 90x10 }
      - { series: 'latchdb_closed_keys{region="us"}', values: 9x10 }
      - { series: 'latchdb_seal_wait_seconds{region="us"}', values: 0+60x10 }
      - { series: 'latchdb_closed_keys{region="ap"}', values: 9x10 }
      - { series: 'latchdb_seal_wait_seconds{region="ap"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbSealsStalled", region="eu"}', value: 1 }
          - { labels: '{alertname="LatchdbSealsStalled", region="us"}', value: 1 }

  - name: healthy shards do not hide a region that one shard cannot reach
    interval: 1m
    input_series:
      - { series: 'latchdb_region_unreachable{shard="0", region="us", peer_region="eu"}', values: 1x10 }
      - { series: 'latchdb_region_unreachable{shard="1", region="us", peer_region="eu"}', values: 0x10 }
      - { series: 'latchdb_region_unreachable{shard="2", region="us", peer_region="eu"}', values: 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbRegionUnreachable"}', value: 1 }

  - name: an unreachable region pages once, and the healthy regions do not
    interval: 1m
    input_series:
      - { series: 'latchdb_region_unreachable{region="eu", peer_region="eu"}', values: 0x10 }
      - { series: 'latchdb_ready{region="eu"}', values: 1x10 }
      - { series: 'latchdb_feed_oldest_event_age_seconds{region="eu", group="payer"}', values: 0+60x10 }
      - series: 'latchdb_keyspace_refusing_updates{region="eu", keyspace="wins", reason="no_second_region"}'
        values: 1x10
      - { series: 'latchdb_region_unreachable{region="eu", peer_region="us"}', values: 1x10 }
      - { series: 'latchdb_spanning_seal_lag_seconds{region="eu"}', values: 90x10 }
      - { series: 'latchdb_region_unreachable{region="us", peer_region="eu"}', values: 1x10 }
      - { series: 'latchdb_region_unreachable{region="us", peer_region="us"}', values: 0x10 }
      - { series: 'latchdb_spanning_seal_lag_seconds{region="us"}', values: 0x10 }
      - { series: 'latchdb_region_unreachable{region="ap", peer_region="eu"}', values: 1x10 }
      - { series: 'latchdb_region_unreachable{region="ap", peer_region="us"}', values: 0x10 }
      - { series: 'latchdb_spanning_seal_lag_seconds{region="ap"}', values: 0x10 }
      - { series: 'latchdb_closed_keys{region="us"}', values: 90x10 }
      - { series: 'latchdb_seal_lag_seconds{region="us"}', values: 90x10 }
      - { series: 'latchdb_unreachable_members{region="us"}', values: 90x10 }
      - { series: 'latchdb_member_lag_seconds{region="us"}', values: 90x10 }
    promql_expr_test:
      - expr: count by (alertname, peer_region) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbRegionUnreachable", peer_region="eu"}', value: 1 }

  - name: keyspaces that survive a region page if most replicas cannot seal them
    interval: 1m
    input_series:
      - { series: 'latchdb_spanning_seal_lag_seconds{region="eu"}', values: 90x10 }
      - { series: 'latchdb_spanning_seal_lag_seconds{region="us"}', values: 90x10 }
      - { series: 'latchdb_spanning_seal_lag_seconds{region="ap"}', values: 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbSpanningSealsStalled"}', value: 1 }

  - name: a healthy shard does not hide one that refuses updates
    interval: 1m
    input_series:
      - { series: 'up{job="latchdb", region="eu", shard="0"}', values: 1x10 }
      - { series: 'up{job="latchdb", region="eu", shard="1"}', values: 1x10 }
      - { series: 'latchdb_ready{region="eu", shard="0"}', values: 1x10 }
      - { series: 'latchdb_ready{region="eu", shard="1"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbRegionRefusesUpdates", shard="1"}', value: 1 }

  - name: failed updates alert above one percent
    interval: 1m
    input_series:
      - { series: 'latchdb_acknowledged_updates_total{region="eu"}', values: 0+1000x10 }
      - { series: 'latchdb_refused_updates_total{region="eu"}', values: 0+8x10 }
      - { series: 'latchdb_unknown_updates_total{region="eu"}', values: 0+8x10 }
      - { series: 'latchdb_acknowledged_updates_total{region="us"}', values: 0+1000x10 }
      - { series: 'latchdb_refused_updates_total{region="us"}', values: 0+8x10 }
      - { series: 'latchdb_unknown_updates_total{region="us"}', values: 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbUpdatesFailing", region="eu"}', value: 1 }

  - name: memory alerts above 80 percent of the limit, and never without a limit
    interval: 1m
    input_series:
      - { series: 'latchdb_store_memory_bytes{region="eu"}', values: 810x10 }
      - { series: 'latchdb_store_memory_limit_bytes{region="eu"}', values: 1000x10 }
      - { series: 'latchdb_store_memory_bytes{region="us"}', values: 790x10 }
      - { series: 'latchdb_store_memory_limit_bytes{region="us"}', values: 1000x10 }
      - { series: 'latchdb_store_memory_bytes{region="ap"}', values: 810x10 }
      - { series: 'latchdb_store_memory_limit_bytes{region="ap"}', values: 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LatchdbMemoryNearLimit", region="eu"}', value: 1 }

  - name: a feed is stalled if most replicas of a region have an old event
    interval: 1m
    input_series:
      - { series: 'latchdb_feed_oldest_event_age_seconds{region="eu", group="payer", instance="1"}', values: 0+60x10 }
      - { series: 'latchdb_feed_oldest_event_age_seconds{region="eu", group="payer", instance="2"}', values: 0+60x10 }
      - { series: 'latchdb_feed_oldest_event_age_seconds{region="eu", group="payer", instance="3"}', values: 0x10 }
      - { series: 'latchdb_feed_oldest_event_age_seconds{region="us", group="payer", instance="1"}', values: 0+60x10 }
      - { series: 'latchdb_feed_oldest_event_age_seconds{region="us", group="payer", instance="2"}', values: 2x10 }
      - { series: 'latchdb_feed_oldest_event_age_seconds{region="us", group="payer", instance="3"}', values: 2x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="LatchdbFeedStalled", region="eu"}', value: 1 }

  - name: a rule alerts when it stalls, waits for a ruling or is rejected, and not while it only runs
    interval: 1m
    input_series:
      - { series: 'latchdb_feed_oldest_event_age_seconds{region="eu", trigger="a", group="$rule"}', values: 0+60x10 }
      - { series: 'latchdb_feed_oldest_event_age_seconds{region="us", trigger="a", group="$rule-3"}', values: 1x10 }
      - { series: 'latchdb_rule_state{region="eu", trigger="a", state="open"}', values: 1x10 }
      - { series: 'latchdb_rule_state{region="eu", trigger="b", state="disputed"}', values: 1x10 }
      - { series: 'latchdb_rejected_rule_updates_total{region="us"}', values: 0x4 1x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="LatchdbRuleStalled", region="eu"}', value: 1 }
          - { labels: '{alertname="LatchdbRuleAwaitsRuling"}', value: 1 }
          - { labels: '{alertname="LatchdbRuleUpdatesRejected", region="us"}', value: 1 }

  - name: each lasting reason has its own alert, and a failover has none
    interval: 1m
    input_series:
      - { series: 'latchdb_refusals_total{region="eu", reason="memory_limit"}', values: 0+1x10 }
      - { series: 'latchdb_refusals_total{region="eu", reason="waiting_limit"}', values: 0+1x10 }
      - { series: 'latchdb_refusals_total{region="us", reason="no_origin"}', values: 0x7 9000x2 }
      - { series: 'latchdb_impaired{region="eu", reason="slow_disk"}', values: 1x10 }
      - { series: 'latchdb_impaired{region="us", reason="none"}', values: 0x10 }
      - { series: 'latchdb_routable{region="eu"}', values: 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="LatchdbRequestsRefused", region="eu"}', value: 2 }
          - { labels: '{alertname="LatchdbReplicaImpaired", region="eu"}', value: 1 }
          - { labels: '{alertname="LatchdbReplicaNotReady", region="eu"}', value: 1 }
