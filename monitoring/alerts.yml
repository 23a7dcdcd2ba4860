# Example Prometheus alert rules. They expect the scrape job "purgedb"; see docs/guide/monitoring.md.
groups:
  - name: purgedb
    rules:
      - alert: PurgeDbNodeDown
        expr: up{job="purgedb"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, so its files are not being erased."

      - alert: PurgeDbQuorumLost
        expr: purgedb_shards_without_quorum > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no quorum of {{ $value }} shards."

      - alert: PurgeDbClusterUnreachable
        expr: max by (job) (up{job="purgedb"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node answers a scrape: all are down, or they lack the quorum that authenticates it."

      - alert: PurgeDbCopiesOutOfService
        expr: purgedb_copies{state=~"recovering|reseeding"} > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} copies on {{ $labels.instance }} are {{ $labels.state }}. `purgedb status` names the nodes that they wait for."

      - alert: PurgeDbMetadataVoterRecovering
        expr: purgedb_metadata_voter{state="recovering"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot vote until every other metadata voter has answered."

      - alert: PurgeDbErasureOverdue
        expr: purgedb_erasure_overdue_seconds > 0 or purgedb_checkpoint_stalled_seconds{consumer="eraser"} > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Files on {{ $labels.instance }} may hold purged data past the deadline."

      - alert: PurgeDbDiskUnreadable
        expr: purgedb_scrub_read_errors > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read some of its files."

      - alert: PurgeDbCheckpointStalled
        expr: purgedb_checkpoint_stalled_seconds{consumer!="eraser"} > 900
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.consumer }} has pinned purge records of {{ $labels.database }} on {{ $labels.instance }} for {{ $value | humanizeDuration }}."

      - alert: PurgeDbCheckpointLagHigh
        expr: sum by (instance, consumer) (purgedb_checkpoint_pinned_bytes) > 128 * 1024 * 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.consumer }} pins {{ $value | humanize1024 }}B on {{ $labels.instance }}, and may expire."

      - alert: PurgeDbCheckpointExpired
        expr: purgedb_checkpoints_expired > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.consumer }} must reseed {{ $labels.database }}."

      - alert: PurgeDbCatchUpSlow
        expr: purgedb_catch_up_elapsed_seconds > 1800
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been catching up for {{ $value | humanizeDuration }}."

      - alert: PurgeDbOrderUnfinished
        expr: purgedb_oldest_order_age_seconds > 7200
        labels: {severity: warning}
        annotations:
          summary: "An erasure order on {{ $labels.instance }} is still {{ $labels.state }} after {{ $value | humanizeDuration }}."

      - alert: PurgeDbOrdersQueued
        expr: purgedb_unfinished_orders{state="running"} > 500
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} erasure orders on {{ $labels.instance }} have yet to purge their documents."

      - alert: PurgeDbDiskFull
        expr: purgedb_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes. Reads, purges and compaction continue."

      - alert: PurgeDbDiskFilling
        expr: predict_linear(purgedb_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 6 hours."

      - alert: PurgeDbStandbyLagging
        expr: max by (database, role) (purgedb_standby_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The standby of {{ $labels.database }} is {{ $value | humanizeDuration }} behind, and erasure orders wait for it."

      - alert: PurgeDbCertificateExpiring
        expr: purgedb_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate in {{ $labels.setting }} of {{ $labels.instance }} has expired, or will within 14 days."

      - alert: PurgeDbReadsSlow
        expr: |
          histogram_quantile(0.99, sum by (instance, le) (
            rate(purgedb_http_request_duration_seconds_bucket{method="GET", route="/{db}/{id}"}[1m]))) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Read p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: PurgeDbNodeSlow
        expr: avg_over_time(purgedb_slow[10m]) > 0.3
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.resource }} of {{ $labels.instance }} was slower than its peers' for {{ $value | humanizePercentage }} of the last 10 minutes."

      - alert: PurgeDbRequestsFailing
        expr: sum by (instance) (rate(purgedb_http_responses_total{status=~"5.."}[1m])) > 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers {{ $value | humanize }} requests per second with a 5xx status."
