# Prometheus alert rules for one cluster. Scrape every voter in a job named "lnquorum".
# docs/operations.md says what to do about each alert.
groups:
  - name: lnquorum
    rules:
      - alert: LnquorumCannotClose
        expr: sum(lnquorum_ready) < max(lnquorum_close_quorum) or absent(lnquorum_ready)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Too few voters are ready for a force close. On-chain deadlines can be missed.
      - alert: LnquorumCannotUpdate
        expr: sum(lnquorum_ready) < max(lnquorum_update_quorum)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Too few voters are ready. Channel updates are refused.
      - alert: LnquorumNoCloseMargin
        expr: sum(lnquorum_ready) == max(lnquorum_close_quorum)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: One more voter failure blocks force closes.
      - alert: LnquorumVoterDown
        expr: up{job="lnquorum"} == 0 or lnquorum_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down, catching up or frozen."
      - alert: LnquorumVoterLostState
        expr: lnquorum_lost_state == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has lost its store, and too few intact voters have reported to it."
      - alert: LnquorumVoterDisconnected
        expr: lnquorum_connections == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Neither the node nor a watchtower is connected to {{ $labels.instance }}."
      - alert: LnquorumVoterLagging
        expr: lnquorum_certified_steps < scalar(quantile(0.5, lnquorum_certified_steps offset 2m))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is more than two minutes behind the median voter."
      - alert: LnquorumLedgerStale
        expr: lnquorum_ledger_fresh == 0 or lnquorum_ledger_height < scalar(quantile(0.5, lnquorum_ledger_height)) - 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The bitcoind of {{ $labels.instance }} is unreachable or behind."
      - alert: LnquorumHtlcDeadlineNear
        expr: min(lnquorum_nearest_htlc_expiry_height - lnquorum_ledger_height) < 6
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "An HTLC on an open channel expires in {{ $value }} blocks."
      - alert: LnquorumPolicyRefusal
        expr: increase(lnquorum_policy_refusals_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refused a request under rule {{ $labels.rule }}. The node may be compromised."
      - alert: LnquorumSignCheckRefusal
        expr: count by (rule) (increase(lnquorum_sign_check_refusals_total[10m]) > 0) >= scalar(max(lnquorum_threshold))
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} voters refused to sign under rule {{ $labels.rule }}."
      - alert: LnquorumFewFreeSlots
        expr: min(lnquorum_free_slots) < 1000
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value }} more channels can be opened under max_slot_count."
      - alert: LnquorumSlowDisk
        expr: histogram_quantile(0.99, rate(lnquorum_commit_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of durable writes on {{ $labels.instance }} is {{ $value }} s."
      - alert: LnquorumClockJump
        expr: increase(lnquorum_clock_jumps_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} was suspended, or its clock jumped. Never resume a device's memory snapshot twice."
