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
  - name: a new validator gets no alert about itself in 3 hours, and each one fires after its fault
    interval: 1m
    input_series:
      - { series: salvora_validator_missed_vote_ratio, values: 0.01x180 0.6x180 }
      - { series: salvora_validator_trust_ratio, values: 0.5x180 0.4x180 }
      - { series: salvora_validator_seated, values: 0x30 1x150 0x180 }
      - { series: salvora_validator_payout_units_total, values: 0x60 0+1x120 120x180 }
      - { series: salvora_tls_certificate_expiry_timestamp_seconds, values: 190000x360 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[3h])
        eval_time: 3h
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6h
        exp_samples:
          - { labels: '{alertname="SalvoraCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="SalvoraValidatorEarningsStopped"}', value: 1 }
          - { labels: '{alertname="SalvoraValidatorLostSeat"}', value: 1 }
          - { labels: '{alertname="SalvoraValidatorMissingVotes"}', value: 1 }
          - { labels: '{alertname="SalvoraValidatorTrustLow"}', value: 1 }
