# Prometheus alert rules. docs/monitoring.md gives the labels that they expect.
groups:
  - name: feeddb
    rules:
      - alert: FeeddbNodeDown
        expr: up{job=~"feeddb.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down."
          runbook: docs/runbook.md#a-node-is-down
      - alert: FeeddbDegradedAnswers
        expr: sum by (job) (rate(feeddb_router_degraded_queries_total[5m])) / sum by (job) (rate(feeddb_router_query_seconds_count[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 0.1% of answers have a missing or stale shard."
          runbook: docs/runbook.md#answers-are-degraded-late-or-refused
      - alert: FeeddbSlowAnswers
        expr: histogram_quantile(0.99, sum by (job, le) (rate(feeddb_router_query_seconds_bucket[5m]))) > 0.04
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency is near the default deadline of 50 ms."
          runbook: docs/runbook.md#answers-are-degraded-late-or-refused
      - alert: FeeddbRequestsRefused
        expr: sum by (job) (rate(feeddb_router_refused_requests_total[5m])) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Routers refuse requests because of overload."
          runbook: docs/runbook.md#answers-are-degraded-late-or-refused
      - alert: FeeddbWritesFailing
        expr: sum by (job) (rate(feeddb_router_failed_ops_total[5m])) > 0.001 * sum by (job) (rate(feeddb_router_acknowledged_ops_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 0.1% of ops are not acknowledged."
          runbook: docs/runbook.md#a-node-is-down
      - alert: FeeddbStaleShards
        expr: sum by (job, region) (feeddb_replica_stale_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Region {{ $labels.region }} has {{ $value }} stale shards."
          runbook: docs/runbook.md#a-region-is-cut-off
      - alert: FeeddbMemoryFilling
        expr: feeddb_memory_used_bytes > 0.8 * feeddb_memory_growth_limit_bytes
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 60% of its memory limit, and refuses new data from 75%."
          runbook: docs/runbook.md#memory-or-disk-is-nearly-full
      - alert: FeeddbMemoryFull
        expr: feeddb_memory_used_bytes >= feeddb_memory_growth_limit_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is near its memory limit, so its shards refuse new data."
          runbook: docs/runbook.md#memory-or-disk-is-nearly-full
      - alert: FeeddbDiskFilling
        expr: feeddb_disk_used_bytes > 0.8 * feeddb_disk_growth_limit_bytes
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 60% of its disk limit, and refuses new data from 75%."
          runbook: docs/runbook.md#memory-or-disk-is-nearly-full
      - alert: FeeddbDiskFull
        expr: feeddb_disk_used_bytes >= feeddb_disk_growth_limit_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is near its disk limit, so its shards refuse new data."
          runbook: docs/runbook.md#memory-or-disk-is-nearly-full
      - alert: FeeddbLogGrowing
        expr: feeddb_replica_log_bytes > 10e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The log of {{ $labels.instance }} is over 10 GB; it is kept for a peer that is behind."
          runbook: docs/runbook.md#a-region-is-cut-off
      - alert: FeeddbReclamationSuspended
        expr: max by (job) (feeddb_membership_unreclaimed_shards) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards reclaim nothing until a dead node returns or is drained."
          runbook: docs/runbook.md#a-node-is-down
      - alert: FeeddbUnmergedOps
        expr: feeddb_replica_unmerged_files > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds ops that are too old to merge."
          runbook: docs/runbook.md#unmerged-ops
      - alert: FeeddbSlowDisk
        expr: histogram_quantile(0.99, rate(feeddb_replica_commit_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit on {{ $labels.instance }} takes over 100 ms."
          runbook: docs/runbook.md#remove-or-replace-a-node
      - alert: FeeddbNoSchemaLeader
        expr: max by (job) (feeddb_meta_is_leader) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Changes of schemas and nodes are refused."
          runbook: docs/runbook.md#schema-changes-are-refused
      - alert: FeeddbVoterFenced
        expr: feeddb_meta_voter_fenced == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The voter {{ $labels.instance }} has not heard from enough other voters since it started."
          runbook: docs/runbook.md#schema-changes-are-refused
      - alert: FeeddbWrongClock
        expr: abs(feeddb_replica_clock_correction_seconds) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its peers' clocks. Check its time service."
      - alert: FeeddbCertificateExpiring
        expr: feeddb_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days."
          runbook: docs/deployment.md#renew-a-certificate
      - alert: FeeddbReloadFailed
        expr: feeddb_credentials_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found invalid credentials after SIGHUP, and would not start with them. Its log names the file."
          runbook: docs/deployment.md#reload-credentials
