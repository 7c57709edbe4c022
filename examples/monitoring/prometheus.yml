# The alert rules and the dashboard expect job names that begin with switchback-.
# Where nodes use TLS, add to each job: scheme: https, and tls_config: {ca_file: ca.pem}. No token is needed.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: switchback-controller
    static_configs:
      - targets: ["127.0.0.1:7400"]
  - job_name: switchback-router
    static_configs:
      - targets: ["127.0.0.1:7410"]
  - job_name: switchback-agent
    static_configs:
      - targets: ["127.0.0.1:7420"]
