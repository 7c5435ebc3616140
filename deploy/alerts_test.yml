rule_files:
  - alerts.yml
evaluation_interval: 15s
tests:
  - name: no alert fires in 10 healthy minutes, and each one fires after its fault
    interval: 15s
    input_series:
      - { series: 'up{job="salvora"}', values: 1x20 0 1x20 0x40 }
      - { series: 'process_start_time_seconds{job="salvora"}', values: 1x20 2x21 3+1x40 }
      - { series: salvora_root_height, values: 0+60x41 2460x40 }
      - { series: salvora_ready, values: 1x20 0 1x20 0x40 }
      - { series: 'salvora_committee_condition{committee="3"}', values: 0x20 2 0x20 4x40 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[10m])
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="SalvoraCommitteeUnhealthy"}', value: 1 }
          - { labels: '{alertname="SalvoraRootStalled"}', value: 1 }
          - { labels: '{alertname="SalvoraValidatorDown"}', value: 1 }
          - { labels: '{alertname="SalvoraValidatorNotReady"}', value: 1 }
          - { labels: '{alertname="SalvoraValidatorRestarting"}', value: 1 }
