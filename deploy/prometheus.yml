# Run Prometheus on the validator's machine: admin_listen_address is a loopback address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: salvora
    static_configs:
      - targets: ["127.0.0.1:7102"]
