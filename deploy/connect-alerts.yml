# Prometheus rules for latchdb-connect. See docs/connectors.md#monitoring.
groups:
  - name: latchdb-connect
    rules:
      - alert: LatchdbConnectDown
        expr: max(up{job="latchdb-connect"}) == 0
        for: 2m
        labels: { severity: critical }
        annotations: { summary: No connector is running. }
      - alert: LatchdbConnectFailing
        # Instances of a failing sink take turns, and the one on standby is healthy.
        expr: min by (component) (avg_over_time(latchdb_connect_healthy[2m])) < 1
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.component }} fails. The connector's log has the cause." }
      - alert: LatchdbConnectRetrying
        expr: sum by (source) (rate(latchdb_connect_messages_total{result="retried"}[2m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Source {{ $labels.source }} keeps retrying messages." }
      - alert: LatchdbConnectLostMessages
        expr: max by (source) (latchdb_connect_lost_messages) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The queue of source {{ $labels.source }} has deleted {{ $value }} unapplied messages." }
      - alert: LatchdbConnectLagging
        # Every instance reports the lag of the whole source, and the rate of its own messages.
        expr: >-
          sum by (source) (max by (source, queue) (latchdb_connect_lag_messages))
          > 60 * sum by (source) (rate(latchdb_connect_messages_total{result=~"applied|dead_lettered"}[2m]))
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "Source {{ $labels.source }} is over a minute behind, by {{ $value }} messages." }
      - alert: LatchdbConnectDeadLetters
        # `increase` omits the first sample of a series, and a new process can read its backlog before the first scrape.
        expr: >-
          sum by (source) (
            increase(latchdb_connect_messages_total{result="dead_lettered"}[15m]) > 0
            or (latchdb_connect_messages_total{result="dead_lettered"} > 0
              unless latchdb_connect_messages_total{result="dead_lettered"} offset 15m)
          )
        labels: { severity: warning }
        annotations: { summary: "Source {{ $labels.source }} has new dead letters." }
