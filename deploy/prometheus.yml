# An example configuration. ca.pem and monitor.token are from the output of `latchdb init`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  - connect-alerts.yml

scrape_configs:
  # The alert rules rely on this job name and on the region label. With several shards, add a shard label too.
  - job_name: latchdb
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: monitor.token
    static_configs:
      - targets: [eu-1.example.com:7380, eu-2.example.com:7380, eu-3.example.com:7380]
        labels:
          region: eu

  - job_name: latchdb-connect
    static_configs:
      - targets: [connect-1.example.com:7381, connect-2.example.com:7381]
