# Example alert rules. They expect the job name and the region and shard labels of prometheus.yml.
# A critical alert needs action now. A warning can wait for working hours.
groups:
  - name: latchdb-availability
    rules:
      - alert: LatchdbReplicaDown
        expr: up{job="latchdb"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes. Restart or replace it."

      - alert: LatchdbRegionRefusesUpdates
        expr: >-
          count by (shard, region) (up{job="latchdb"})
          unless count by (shard, region) (latchdb_ready == 1 unless latchdb_spanning_member == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No replica in {{ $labels.region }} accepts every update. Its status page gives the reason."

      # One alert for each region that at least half of a shard cannot reach. It replaces those of the healthy regions.
      - alert: LatchdbRegionUnreachable
        expr: max by (peer_region) (avg by (shard, peer_region) (latchdb_region_unreachable)) >= 0.5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            Region {{ $labels.peer_region }} is unreachable. Seals wait for it, except in keyspaces that have
            survives = "region" or another home_region.

      # One alert for each keyspace that most replicas of some reachable region refuse.
      - alert: LatchdbKeyspaceRefusesUpdates
        expr: >-
          count by (shard, keyspace, reason) (
            count by (shard, keyspace, reason, region) (latchdb_keyspace_refusing_updates == 1)
            > on (shard, region) group_left count by (shard, region) (latchdb_ready) / 2
            unless on (region)
            label_replace(ALERTS{alertname="LatchdbRegionUnreachable"}, "region", "$1", "peer_region", "(.*)")
          )
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Keyspace {{ $labels.keyspace }} refuses updates in {{ $value }} regions: {{ $labels.reason }}."

      - alert: LatchdbReplicaNotReady
        expr: latchdb_routable == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} gets no traffic from load balancers. Its /ready gives the reason."

      - alert: LatchdbReplicaImpaired
        expr: latchdb_impaired == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is impaired: {{ $labels.reason }}. docs/monitoring.md lists the reasons."

      - alert: LatchdbOverloaded
        expr: >
          sum by (shard, region, reason)
          (rate(latchdb_refusals_total{
            reason=~"update_queue|backlogged|log_full|narrow_link|minority_backlog|memory_limit|waiting_limit"
          }[2m])) > 0
          and on (shard, region) latchdb_alarms > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.region }} is overloaded: {{ $labels.reason }}. See docs/runbook.md#overload."

      - alert: LatchdbRequestsRefused
        expr: sum by (shard, region, reason) (rate(latchdb_refusals_total[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.region }} refuses requests: {{ $labels.reason }}. docs/monitoring.md lists the reasons."

      # The median ignores replicas that have restarted, or are cut off from the acknowledgements.
      - alert: LatchdbFeedStalled
        expr: >-
          quantile by (shard, region, trigger, group) (0.5, latchdb_feed_oldest_event_age_seconds{group!~"[$]rule.*"}) > 300
          unless on (region)
          label_replace(ALERTS{alertname="LatchdbRegionUnreachable"}, "region", "$1", "peer_region", "(.*)")
        labels: { severity: critical }
        annotations:
          summary: >-
            Group {{ $labels.group }} has not acknowledged an event of {{ $labels.trigger }} for
            {{ $value | humanizeDuration }}, as seen in {{ $labels.region }}. Check its consumers.

      - alert: LatchdbRuleStalled
        expr: >-
          quantile by (shard, region, trigger, group) (0.5, latchdb_feed_oldest_event_age_seconds{group=~"[$]rule.*"}) > 60
          unless on (region)
          label_replace(ALERTS{alertname="LatchdbRegionUnreachable"}, "region", "$1", "peer_region", "(.*)")
        labels: { severity: critical }
        annotations:
          summary: >-
            The updates of {{ $labels.trigger }} have been pending for {{ $value | humanizeDuration }} in
            {{ $labels.region }}. `latchdb explain` on a key of its keyspace has the error.

      - alert: LatchdbRuleAwaitsRuling
        expr: max by (shard, trigger) (latchdb_rule_state{state="disputed"}) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: >-
            The targets of {{ $labels.trigger }} cannot seal before a referee rules on a dispute.
            `latchdb explain` on one of their keys names it.

      - alert: LatchdbRuleUpdatesRejected
        expr: sum by (shard, region) (increase(latchdb_rejected_rule_updates_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A final key has rejected the update of a rule in {{ $labels.region }}. The replica's log names it."

      - alert: LatchdbUpdatesFailing
        expr: >-
          sum by (shard, region) (rate(latchdb_refused_updates_total[2m]) + rate(latchdb_unknown_updates_total[2m]))
          > 0.01 * sum by (shard, region) (rate(latchdb_acknowledged_updates_total[2m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Failed update attempts in {{ $labels.region }} exceed 1% of the acknowledged ones."

      - alert: LatchdbConnectionsRejected
        expr: rate(latchdb_rejected_client_connections_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is at its connection limit."

      - alert: LatchdbMemoryNearLimit
        expr: latchdb_store_memory_bytes / (latchdb_store_memory_limit_bytes > 0) > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The store of {{ $labels.instance }} is at {{ $value | humanizePercentage }} of memory_limit_bytes."

  - name: latchdb-replication
    rules:
      # A majority suffices, because a replica that is cut off knows of no closed key. After a restore, no stream lags.
      - alert: LatchdbSealsStalled
        expr: >-
          count by (shard, region) (
            latchdb_closed_keys > 0
            and (latchdb_seal_lag_seconds > 0 or (latchdb_seal_wait_seconds > 5 unless latchdb_spanning_seal_lag_seconds > 0))
          ) > count by (shard, region) (latchdb_closed_keys) / 2
          unless on () ALERTS{alertname="LatchdbRegionUnreachable"}
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Closed keys are not becoming final in {{ $labels.region }}. The status page names the cause."

      # The median ignores a region that is cut off.
      - alert: LatchdbSpanningSealsStalled
        expr: quantile by (shard) (0.5, latchdb_spanning_seal_lag_seconds) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Keyspaces that survive a region are not sealing: more than one spanning member has failed."

      - alert: LatchdbMembersUnreachable
        expr: >-
          max by (shard, region) (latchdb_unreachable_members) > 0
          unless on () ALERTS{alertname="LatchdbRegionUnreachable"}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A replica in {{ $labels.region }} cannot reach {{ $value }} of its peers."

      - alert: LatchdbReplicationLagging
        expr: >-
          max by (shard, region) (latchdb_member_lag_seconds) > 10
          unless on () ALERTS{alertname="LatchdbRegionUnreachable"}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A replica in {{ $labels.region }} is {{ $value | humanizeDuration }} behind on some member's stream."

      - alert: LatchdbPeersRejected
        expr: rate(latchdb_rejected_peer_connections_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} rejects peer connections. Check certificates, versions and cluster IDs."

  - name: latchdb-integrity
    rules:
      - alert: LatchdbAlarm
        expr: latchdb_alarms > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has an active alarm. Its status page has the details."

      - alert: LatchdbDigestMismatch
        expr: increase(latchdb_digest_mismatches_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} differed from a peer at the same frontier. One of the two is corrupt."

      - alert: LatchdbLogNotTruncated
        expr: latchdb_log_bytes > 1.5 * 2^30
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The log of {{ $labels.instance }} has {{ $value | humanize1024 }}B. Check its region's checkpoints."

  - name: latchdb-latency
    rules:
      - alert: LatchdbSlowDisk
        expr: histogram_quantile(0.99, rate(latchdb_log_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 log sync of {{ $labels.instance }} takes {{ $value | humanizeDuration }}."

      - alert: LatchdbEngineSaturated
        expr: rate(latchdb_engine_turn_duration_seconds_sum[5m]) > 0.85
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The engine thread of {{ $labels.instance }} is busy {{ $value | humanizePercentage }} of the time."
