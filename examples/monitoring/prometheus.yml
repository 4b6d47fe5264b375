global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: nyala
    scheme: https
    # server_name is one of the --hosts of `nyala credentials create`.
    tls_config: { ca_file: /etc/prometheus/nyala/ca.pem, server_name: m1 }
    basic_auth: { username: nyala, password_file: /etc/prometheus/nyala/http_password }
    static_configs:
      # The --http address of every master, tablet server and gateway.
      - targets: ["m1:8051", "m2:8051", "m3:8051", "t1:8050", "t2:8050", "t3:8050", "g1:8052"]
