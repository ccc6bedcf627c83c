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
