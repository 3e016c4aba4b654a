# Scrapes the roots of one sector. Each further sector needs a job whose name begins with "trackmesh".
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: trackmesh
    scheme: https
    tls_config:
      ca_file: ca.crt
    authorization:
      credentials_file: prometheus.token
    static_configs:
      - targets: ["192.0.2.1:7480", "192.0.2.2:7480", "192.0.2.3:7480"]
