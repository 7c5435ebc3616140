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
