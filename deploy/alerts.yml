groups:
  - name: salvora
    rules:
      - alert: SalvoraValidatorDown
        expr: up{job="salvora"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The validator does not answer on its admin address.
          description: Read the log's last line. It names the configuration key or the disk error.
      - alert: SalvoraValidatorRestarting
        expr: changes(process_start_time_seconds{job="salvora"}[10m]) > 2
        labels: { severity: critical }
        annotations:
          summary: The validator restarted more than twice in 10 minutes.
          description: Read the log's last line. It names the configuration key or the disk error.
      - alert: SalvoraRootStalled
        expr: changes(salvora_root_height[1m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The validator receives no root blocks.
          description: Run salvora status with another validator's --url. If that one advances, check this machine's link. Otherwise see "Loss of a root quorum" in docs/operations.md.
      - alert: SalvoraValidatorNotReady
        expr: salvora_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Payments do not work through the validator.
          description: GET /ready on the API port lists the causes. Without an API, read the log and salvora status. A download after a restore ends by itself.
      - alert: SalvoraCommitteeUnhealthy
        expr: salvora_committee_condition > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Committee {{ $labels.committee }} is overloaded, lagging, slow or stalled."
          description: salvora status shows the repair in progress. No action is needed unless your validator is down.
      - alert: SalvoraValidatorMissingVotes
        expr: salvora_validator_missed_vote_ratio > 0.1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Over 10% of the validator's votes are missing, which lowers its rewards."
          description: Check the CPU, disk, link and clock against "Hardware" in docs/operations.md.
      - alert: SalvoraValidatorTrustLow
        # A new validator starts at 0.5.
        expr: salvora_validator_trust_ratio < 0.45
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The root chain holds a proof against the validator.
          description: Stop any second process with its keys.
      - alert: SalvoraValidatorLostSeat
        expr: salvora_validator_seated == 0 and max_over_time(salvora_validator_seated[1d]) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The validator has lost its seat and earns nothing.
          description: Run salvora validator status. A released validator returns by itself while it runs.
      - alert: SalvoraValidatorEarningsStopped
        expr: increase(salvora_validator_payout_units_total[2h]) == 0 and increase(salvora_validator_payout_units_total[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: The validator has had no reward for 2 hours.
          description: Check its seat and missed votes, and that epochs advance and payers pay fees.
      - alert: SalvoraCertificateExpiring
        expr: salvora_tls_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The API's TLS certificate has expired, or does so within 2 days."
          description: Replace both TLS files. After the expiry /ready fails, but the validator still votes.
      - alert: SalvoraUpgradeNeeded
        expr: salvora_scheduled_protocol_version > salvora_latest_protocol_version
        labels: { severity: critical }
        annotations:
          summary: "Protocol version {{ $value }} is scheduled. The validator stops at its activation, unless it is upgraded."
          description: Install the release of that version before its activation.
