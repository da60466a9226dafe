rule_files: [alerts.yaml]
tests:
  - name: a region is cut off after 10 healthy minutes
    interval: 1m
    input_series:
      - series: feeddb_router_query_seconds_count{job="feeddb", instance="c-router-0", region="c"}
        values: 0+60000x30
      - series: feeddb_router_degraded_queries_total{job="feeddb", instance="c-router-0", region="c"}
        values: 0+6x10 60060+60000x19
      - series: feeddb_replica_stale_shards{job="feeddb", instance="c-storage-0", region="c"}
        values: 0x10 128x19
      - series: feeddb_replica_stale_shards{job="feeddb", instance="c-storage-1", region="c"}
        values: 0x10 128x19
      - series: feeddb_meta_is_leader{job="feeddb", instance="c-storage-0", region="c"}
        values: 1x10 0x19
      - series: feeddb_meta_is_leader{job="feeddb", instance="a-storage-0", region="a"}
        values: 0x10 1x19
    promql_expr_test:
      - expr: ALERTS
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FeeddbDegradedAnswers"}', value: 1}
          - {labels: '{alertname="FeeddbStaleShards"}', value: 1}

  - name: every write fails and no voter leads
    interval: 1m
    input_series:
      - series: feeddb_router_acknowledged_ops_total{job="feeddb", instance="a-router-0"}
        values: 0x20
      - series: feeddb_router_failed_ops_total{job="feeddb", instance="a-router-0"}
        values: 0+100x20
      - series: feeddb_meta_is_leader{job="feeddb", instance="a-storage-0"}
        values: 0x20
      - series: up{job="feeddb", instance="b-storage-0"}
        values: 0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="FeeddbNodeDown"}', value: 1}
          - {labels: '{alertname="FeeddbNoSchemaLeader"}', value: 1}
          - {labels: '{alertname="FeeddbWritesFailing"}', value: 1}

  - name: memory fills up, and the warning precedes the refusal
    interval: 1m
    input_series:
      - series: feeddb_memory_used_bytes{job="feeddb", instance="a-storage-0"}
        values: 500+10x30
      - series: feeddb_memory_growth_limit_bytes{job="feeddb", instance="a-storage-0"}
        values: 750x30
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="FeeddbMemoryFilling"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FeeddbMemoryFull"}', value: 1}
