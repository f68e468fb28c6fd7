# Prometheus alert rules. They expect the job of prometheus.yaml. docs/monitoring.md lists the metrics.
# Every orchestrator replica reports every site, but one that is cut off has an old log or no statuses. So a site's rules
# follow the leader, as cutover status does, and at least half of the replicas while there is none.
groups:
  - name: cutover
    rules:
      - record: cutover:reporting_replica
        expr: cutover_orchestrator_is_leader == 1 or on (job) cutover_orchestrator_is_leader
      # Any replica that sees writes acknowledged disproves this alert.
      - alert: CutoverWritesBlocked
        expr: min by (site) (cutover_site_writes_blocked) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} acknowledges no write. cutover status names the cause."
      # This needs no orchestrator. Only nodes have the label site in the scrape configuration.
      - alert: CutoverNoServingPrimary
        expr: >-
          count by (site) (up{job="cutover", site!=""})
          unless on (site) (cutover_node_is_leader == 1 and cutover_node_is_primary == 1 and cutover_node_is_serving == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No node of site {{ $labels.site }} leads a serving primary, so writes wait. Check its nodes."
      - alert: CutoverRollbackUnavailable
        expr: >-
          avg by (site) (cutover_site_rollback_available and on (job, instance) cutover:reporting_replica) <= 0.5
          and avg by (site) (cutover_site_is_migrating and on (job, instance) cutover:reporting_replica) >= 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} cannot roll back. Repair the source or the bridges."
      # The orchestrator may be stopped once the nodes show that no site is migrating.
      - alert: CutoverOrchestratorHasNoLeader
        expr: >-
          absent(cutover_orchestrator_is_leader == 1)
          and on () (cutover_node_state{phase="ready", mode!="standalone"} or absent(cutover_node_state))
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No step or automatic recovery runs. Restart the orchestrator replicas.
      # The database has rules of its own below, which also cover a site without a migration. Only a replica itself
      # knows that its disk is full.
      - alert: CutoverSiteAlert
        expr: >-
          avg by (site, kind) (cutover_site_alert{kind!~"database_.*|members_differ"} and on (job, instance) cutover:reporting_replica) >= 0.5
          or max by (site, kind) (cutover_site_alert{kind="disk_full"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has the alert {{ $labels.kind }}. cutover status gives the cause and the next command."
      # A new member may take minutes to catch up.
      - alert: CutoverMembersDiffer
        expr: avg by (site) (cutover_site_alert{kind="members_differ"} and on (job, instance) cutover:reporting_replica) >= 0.5
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A change of the members of site {{ $labels.site }} is unfinished, or its plan lacks it. cutover status gives the next command."
      - alert: CutoverMirrorBroken
        expr: >-
          count by (site) (cutover_site_state{link="broken"} and on (job, instance) cutover:reporting_replica)
          >= count by (site) (cutover_site_state and on (job, instance) cutover:reporting_replica) / 2
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The standby of site {{ $labels.site }} no longer follows. It is seeded again when it is healthy."
      - alert: CutoverMirrorLagging
        expr: >-
          max by (site) (cutover_site_mirror_lag_seconds and on (job, instance) cutover:reporting_replica
          and on (job, instance, site) cutover_site_state{link="following"}) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The mirror of site {{ $labels.site }} is {{ $value | humanizeDuration }} behind, so moves and promotes are refused."
      - alert: CutoverStepInterrupted
        expr: avg by (site) (cutover_site_step_interrupted and on (job, instance) cutover:reporting_replica) >= 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A step of site {{ $labels.site }} ended early. cutover status says why."
      - alert: CutoverSlowWrites
        expr: max by (site) (cutover_site_peak_write_latency_seconds) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "A write of site {{ $labels.site }} waited {{ $value | humanizeDuration }}."
      - alert: CutoverRetentionNearlyFull
        expr: max by (site, cluster) (cutover_node_retained_bytes / (cutover_node_retention_limit_bytes > 0)) > 0.7
        labels: {severity: warning}
        annotations:
          summary: "Cluster {{ $labels.cluster }} uses {{ $value | humanizePercentage }} of retention_bytes. At the limit the link breaks."
      - alert: CutoverDatabaseFull
        expr: max by (site, cluster) (cutover_node_database_is_full) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "The database of cluster {{ $labels.cluster }} is full, and refuses puts, lease grants and locks. Delete keys and compact, or add memory."
      - alert: CutoverDatabaseNearlyFull
        expr: max by (site, cluster) (cutover_node_database_bytes / cutover_node_database_limit_bytes) > 0.85
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The database of cluster {{ $labels.cluster }} is at {{ $value | humanizePercentage }} of its limit despite automatic compaction."
      - alert: CutoverMemberMissing
        expr: cutover_node_missing_members > 0 or cutover_orchestrator_missing_members > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has restarted and waits for {{ $labels.members }}. Start each, or if its disk is lost run cutover member declare-destroyed."
      - alert: CutoverRestoreNeeded
        expr: cutover_node_needs_restore == 1 or cutover_orchestrator_needs_restore == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Most data directories in the group of {{ $labels.instance }} are copies, empty or corrupt. cutover status names the remedy."
      - alert: CutoverDiskFull
        expr: max_over_time(cutover_node_disk_is_full[2m]) == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. The node resumes by itself once there is space."
      - alert: CutoverDiskNearlyFull
        expr: cutover_node_free_disk_bytes < 2 * cutover_node_data_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less free space than twice its data."
      - alert: CutoverProcessNotReady
        expr: up{job="cutover"} == 0 or cutover_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. Its /readyz says why."
      - alert: CutoverDescriptorsNearlyExhausted
        expr: process_open_fds{job="cutover"} / process_max_fds > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its file descriptors. Raise LimitNOFILE."
      - alert: CutoverCertificateExpiring
        expr: >-
          cutover_certificate_expiry_timestamp_seconds - time()
          < (cutover_certificate_expiry_timestamp_seconds - cutover_certificate_start_timestamp_seconds) / 6
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Renew it."
      - alert: CutoverCertificateNotReloaded
        expr: cutover_certificate_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use a file of its identity directory. Its log says why."
