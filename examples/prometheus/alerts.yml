# These rules watch the collection system, including the failures that it cannot report itself.
groups:
  - name: rokstad
    rules:
      - alert: RokstadNodeDown
        expr: up{job="rokstad"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} does not answer."
      - alert: RokstadClusterDown
        expr: absent(rokstad_cluster_links)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node answers. Nothing is collected, and no alarm is raised."
      - alert: RokstadLinkUnavailable
        expr: max(rokstad_cluster_links) - sum(rokstad_node_served_links) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} links have no owner with a majority, so they raise no alarms."
      - alert: RokstadEtcdUnreachable
        expr: rokstad_node_has_lease == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has no etcd lease and cannot take over links."
      - alert: RokstadReplicaRecovering
        expr: rokstad_node_recovering_links > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} is still recovering {{ $value }} links."
      - alert: RokstadDiskFailing
        expr: rokstad_node_disk_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Writes on {{ $labels.instance }} fail or stall."
      - alert: RokstadDataDamaged
        expr: rokstad_node_checksum_failures_total > 0
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has found damaged data since it started. Check its disk."
      - alert: RokstadDiskFilling
        expr: rokstad_node_disk_free_bytes / rokstad_node_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free."
      - alert: RokstadCertificateExpiring
        expr: rokstad_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
      - alert: RokstadNodeProblem
        expr: rokstad_node_problem{component=~"archive|certificates|configuration|etcd_member"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has a problem with {{ $labels.component }}. Run rokstad status."
      - alert: RokstadVersionsDiffer
        expr: count(count by (version, etcd_version) (rokstad_node_info)) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The nodes have different versions of Rokstad or of etcd."
      - alert: RokstadRevocationIncomplete
        expr: max(rokstad_cluster_incomplete_revocations) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some node may still accept a revoked token or certificate. Run rokstad status."
      - alert: RokstadBackupOverdue
        expr: time() - rokstad_node_backup_timestamp_seconds > 86400
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has had no successful backup for a day."
      - alert: RokstadGatewayOffline
        expr: min by (link) (rokstad_link_gateway_idle_seconds) > 60
        for: 1m
        # A link has no sample while it changes its owner.
        keep_firing_for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The gateway of {{ $labels.link }} is offline."
      - alert: RokstadReadingsLate
        expr: max by (link) (rokstad_link_late_ratio) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the readings of {{ $labels.link }} arrive after max_age."
      - alert: RokstadLinkOverloaded
        expr: max by (link) (rokstad_link_overloaded) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Demand on {{ $labels.link }} exceeds its radio budget."
      - alert: RokstadPacketLossHigh
        expr: max by (link) (rokstad_link_loss_ratio) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} loses {{ $value | humanizePercentage }} of its packets."
      - alert: RokstadSensorWeak
        expr: max by (link) (rokstad_link_weak_sensors) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sensor(s) of {{ $labels.link }} lose far more packets than the others; `rokstad status` names them."
      - alert: RokstadCriticalAlarmUnacknowledged
        expr: max by (link) (rokstad_alarms_unacknowledged{severity="critical"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "A critical alarm on {{ $labels.link }} has been unacknowledged for 10 minutes."
      - alert: RokstadNotificationsFailing
        expr: sum by (channel) (rokstad_notification_failing_links) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Channel {{ $labels.channel }} does not accept alarm notifications."
      - alert: RokstadMqttFeedLate
        expr: max by (link) (rokstad_mqtt_lag_seconds) > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The broker gets the readings of {{ $labels.link }} late."
      - alert: RokstadMqttFeedFailing
        expr: max by (link) (rokstad_mqtt_consecutive_failures) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The broker does not accept the readings of {{ $labels.link }}."
