# Prometheus for one cluster. Replace the targets with yours, and copy alerts.yaml and the
# deployment's secrets/ca.pem and secrets/metrics.token into the directory of this file.
global:
  scrape_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: feeddb # The alerts and the dashboard need a name that starts with feeddb.
    scheme: https
    # The certificate of every node includes the name localhost, so a target may be any address of its node.
    tls_config: {ca_file: ca.pem, server_name: localhost}
    authorization: {credentials_file: metrics.token}
    static_configs:
      - targets: ["a-1.example.net:7100", "a-2.example.net:7100"]
        labels: {region: a}
      - targets: ["b-1.example.net:7100", "b-2.example.net:7100"]
        labels: {region: b}
      - targets: ["c-1.example.net:7100", "c-2.example.net:7100"]
        labels: {region: c}
