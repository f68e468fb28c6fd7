# Scrapes each process's --debug-listen address. Issue the certificate with:
#   cutover certs --plan plan.yaml monitor/prometheus
global: {scrape_interval: 5s, evaluation_interval: 5s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: cutover
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/cutover/ca.crt
      cert_file: /etc/prometheus/cutover/tls.crt
      key_file: /etc/prometheus/cutover/tls.key
    static_configs:
      # Orchestrators. They label their metrics with the site themselves.
      - targets: ["10.0.0.1:7020", "10.0.0.2:7020", "10.0.0.3:7020"]
      # Bridges and gateways, likewise.
      - targets: ["10.0.3.1:7120", "10.0.3.2:7120", "10.0.4.1:7120", "10.0.4.2:7120"]
      # The nodes of one site. A node does not report its site.
      - labels: {site: eu-west}
        targets: [
          "10.0.1.1:2381", "10.0.1.2:2381", "10.0.1.3:2381", "10.0.1.4:2381", "10.0.1.5:2381",
          "10.0.2.1:2381", "10.0.2.2:2381", "10.0.2.3:2381", "10.0.2.4:2381", "10.0.2.5:2381",
        ]
