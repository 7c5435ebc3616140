# docs/operations.md gives the response to each alert.
groups:
  - name: salvora
    rules:
      - alert: SalvoraValidatorDown
        expr: up{job="salvora"} == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: The validator does not answer on its admin address. }
      - alert: SalvoraValidatorRestarting
        expr: changes(process_start_time_seconds{job="salvora"}[10m]) > 2
        labels: { severity: critical }
        annotations: { summary: The validator restarted more than twice in 10 minutes. }
      - alert: SalvoraRootStalled
        expr: changes(salvora_root_height[1m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: The validator receives no root blocks. }
      - alert: SalvoraValidatorNotReady
        expr: salvora_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: Payments do not work through the validator. }
      - alert: SalvoraCommitteeUnhealthy
        expr: salvora_committee_condition > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Committee {{ $labels.committee }} is overloaded, lagging, slow or stalled." }
      - alert: SalvoraValidatorMissingVotes
        expr: salvora_validator_missed_vote_ratio > 0.1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Over 10% of the validator's votes are missing, which lowers its rewards." }
      - alert: SalvoraValidatorTrustLow
        # A new validator starts at 0.5.
        expr: salvora_validator_trust_ratio < 0.45
        for: 2m
        labels: { severity: critical }
        annotations: { summary: 'The root chain holds a proof against the validator. Stop any second process with its keys.' }
      - alert: SalvoraValidatorLostSeat
        expr: salvora_validator_seated == 0 and max_over_time(salvora_validator_seated[1d]) == 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: The validator has lost its seat and earns nothing. }
      - alert: SalvoraValidatorEarningsStopped
        expr: increase(salvora_validator_payout_units_total[2h]) == 0 and increase(salvora_validator_payout_units_total[1d]) > 0
        labels: { severity: warning }
        annotations: { summary: The validator has had no reward for 2 hours. }
      - alert: SalvoraCertificateExpiring
        expr: salvora_tls_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: { severity: critical }
        annotations: { summary: "The API's TLS certificate has expired, or does so within 2 days." }
      - alert: SalvoraUpgradeNeeded
        expr: salvora_scheduled_protocol_version > salvora_latest_protocol_version
        labels: { severity: critical }
        annotations: { summary: "Protocol version {{ $value }} is scheduled. The validator stops at its activation, unless it is upgraded." }
