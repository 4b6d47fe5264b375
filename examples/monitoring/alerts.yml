# Prometheus alert rules for one cluster, whose processes form the job "nyala".
groups:
  - name: nyala
    rules:
      - alert: NyalaProcessDown
        expr: up{job="nyala"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not respond."
      - alert: NyalaNoLeadingMaster
        expr: (sum(nyala_master_is_leader) or vector(0)) != 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No DDL and no repair. Reads and writes continue."
      - alert: NyalaUnavailableTablets
        expr: nyala_master_unavailable_tablets > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Some rows can be neither read nor written."
      - alert: NyalaUnderReplicatedTablets
        expr: nyala_master_under_replicated_tablets > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Repair is slow, or lacks a server, a leader, memory or disk space. See nyala status."
      - alert: NyalaMisplacedTablets
        expr: nyala_master_misplaced_tablets > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The loss of one rack or machine can lose rows. Another rack is down or has no room."
      - alert: NyalaBrokenLink
        expr: nyala_master_broken_links > 0 or nyala_relayed_connections > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A link or a name lookup is broken, and a third server relays its traffic. See nyala status."
      - alert: NyalaFailedDisk
        expr: nyala_failed_disks > 0
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "One disk of {{ $labels.instance }} cannot be written. See nyala status."
      - alert: NyalaDiskNearlyFull
        expr: nyala_volume_used_bytes / (nyala_volume_used_bytes + nyala_volume_free_bytes) > 0.85
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Disk {{ $labels.path }} of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
      - alert: NyalaDiskFull
        expr: nyala_disk_full == 1
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} rejects writes until its disk has space."
      - alert: NyalaWritesThrottled
        expr: nyala_write_pressure > 0.7
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} delays writes. Add memory or servers."
      - alert: NyalaWritesRejected
        expr: rate(nyala_rejected_writes_total[2m]) > 0
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} rejects writes for lack of memory, disk space or flush rate. See nyala status."
      - alert: NyalaQueriesRejected
        expr: rate(nyala_rejected_scans_total[2m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is overloaded and rejects queries."
      - alert: NyalaGatewayNotReady
        expr: nyala_gateway_is_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} serves no new session. Its /health has the reason."
      - alert: NyalaGatewayNearSessionLimit
        expr: nyala_gateway_sessions > 0.9 * nyala_gateway_max_sessions
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is close to max_connections."
