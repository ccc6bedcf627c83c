rule_files: [connect-alerts.yml]
tests:
  # Everything works for 10 minutes, apart from one instance. Then everything fails.
  - interval: 1m
    input_series:
      - { series: 'up{job="latchdb-connect",instance="a"}', values: 0x30 }
      - { series: 'up{job="latchdb-connect",instance="b"}', values: 1x10 0x20 }
      - { series: 'latchdb_connect_healthy{component="cluster"}', values: 1x7 0 1 1 0x20 }
      - { series: 'latchdb_connect_messages_total{source="matches",result="applied"}', values: 0+9x30 }
      - { series: 'latchdb_connect_messages_total{source="matches",result="retried"}', values: 0x10 1+1x20 }
      - { series: 'latchdb_connect_messages_total{source="matches",result="dead_lettered"}', values: 0x20 1x10 }
      - { series: 'latchdb_connect_lost_messages{source="matches"}', values: 0x9 1 0 800x20 }
      - { series: 'latchdb_connect_lag_messages{source="matches",queue="source",instance="a"}', values: 5x10 9+9x20 }
      - { series: 'latchdb_connect_lag_messages{source="matches",queue="source",instance="b"}', values: 5x30 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="LatchdbConnectDown"}', value: 1 }
          - { labels: '{alertname="LatchdbConnectFailing"}', value: 1 }
          - { labels: '{alertname="LatchdbConnectRetrying"}', value: 1 }
          - { labels: '{alertname="LatchdbConnectDeadLetters"}', value: 1 }
          - { labels: '{alertname="LatchdbConnectLostMessages"}', value: 1 }
          - { labels: '{alertname="LatchdbConnectLagging"}', value: 1 }
