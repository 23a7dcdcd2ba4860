# Run with `promtool test rules alerts-test.yml`.
rule_files: [alerts.yml]
tests:
  # Without a quorum, the remaining node cannot authenticate the scrape.
  - interval: 1m
    input_series:
      - {series: 'up{job="purgedb", instance="db0"}', values: 1 1 1 1 0 0}
      - {series: 'up{job="purgedb", instance="db1"}', values: 1 1 1 1 0 0}
      - {series: 'up{job="purgedb", instance="db2"}', values: 1 0 0 0 0 0}
    alert_rule_test:
      - {eval_time: 3m, alertname: PurgeDbClusterUnreachable, exp_alerts: []}
      - eval_time: 5m
        alertname: PurgeDbClusterUnreachable
        exp_alerts:
          - exp_labels: {job: purgedb, severity: critical}
            exp_annotations:
              summary: "No node answers a scrape: all are down, or they lack the quorum that authenticates it."
