# Prometheus alert rules for one cluster. Scrape the voters in a job named "lnquorum", the node or the
# gateway in "lnquorum-node", and the watchtowers in "lnquorum-watchtower".
# docs/monitoring.md says what to do about each alert.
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
        expr: up{job="lnquorum"} == 0 or (lnquorum_ready == 0 unless lnquorum_dormant == 1)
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
        expr: lnquorum_certified_steps < scalar(quantile(0.5, lnquorum_certified_steps offset 2m)) unless lnquorum_dormant == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is more than two minutes behind the median voter."
      - alert: LnquorumLedgerStale
        expr: (lnquorum_ledger_fresh == 0 or lnquorum_ledger_height < scalar(quantile(0.5, lnquorum_ledger_height)) - 2) unless lnquorum_dormant == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The bitcoind of {{ $labels.instance }} is unreachable or behind."
      - alert: LnquorumHtlcDeadlineNear
        expr: min((lnquorum_nearest_htlc_expiry_height - lnquorum_ledger_height) or lnquorum_coordinator_htlc_deadline_blocks) < 6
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
      - alert: LnquorumPruningBlocked
        expr: lnquorum_history_prunable_slots > 0 and changes(lnquorum_history_pruned_secrets[30m]) == 0 unless lnquorum_dormant == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot prune its history, so its disk fills up."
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
  - name: lnquorum-coordinators
    rules:
      - alert: LnquorumNodeDown
        expr: absent(lnquorum_node_available)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node or gateway is running. Nothing is forwarded."
      - alert: LnquorumNodeUnavailable
        expr: lnquorum_node_available == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no update quorum. Nothing is forwarded."
      - alert: LnquorumNoStandby
        expr: max(lnquorum_failover_standby_ready) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "No standby is ready, so a failure of the active host can stop all forwards."
      - alert: LnquorumHostDegraded
        expr: lnquorum_failover_degraded == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The disk or the bitcoind of {{ $labels.instance }} does not work."
      - alert: LnquorumCoordinatorCannotClose
        expr: lnquorum_coordinator_close_margin < 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches too few voters for a force close."
      - alert: LnquorumCoordinatorLedgerStale
        expr: lnquorum_coordinator_ledger_fresh == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The bitcoind of {{ $labels.instance }} is unreachable, so it sees no breach or deadline."
      - alert: LnquorumLedgerTipOld
        expr: lnquorum_coordinator_ledger_tip_age_seconds > 9000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The newest block of {{ $labels.instance }} is over 2.5 hours old. New HTLCs stop before it is 3 hours old."
      - alert: LnquorumNoWatchtower
        expr: max(lnquorum_coordinator_watchtower_current) == 0 or max(lnquorum_node_has_watchtower) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No watchtower has a pass in the last 6 blocks. New HTLCs are refused, and pending ones are not claimed."
      - alert: LnquorumWatchtowerDown
        expr: up{job="lnquorum-watchtower"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The watchtower {{ $labels.instance }} is down."
      - alert: LnquorumWatchtowerStalled
        expr: max by (watchtower) (lnquorum_coordinator_watchtower_current) == 0 or min by (watchtower) (lnquorum_coordinator_watchtower_pass_age_seconds) > 300
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.watchtower }} has completed no recent pass."
      - alert: LnquorumWatchtowerFailing
        expr: max by (watchtower) (lnquorum_coordinator_watchtower_failing_channels) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.watchtower }} fails to resolve {{ $value }} channels."
      - alert: LnquorumFeeReserveEmpty
        expr: max(lnquorum_coordinator_fee_reserve_balance_sat) == 0 or max(lnquorum_coordinator_fee_reserve_target_sat) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The fee reserve is empty, or fee_reserve_sat is 0. HTLCs from 6,000 sat up are refused."
      # The creation of the fee outputs costs less than 5% of a deposit.
      - alert: LnquorumFeeReserveLow
        expr: max(lnquorum_coordinator_fee_reserve_balance_sat) < 0.95 * max(lnquorum_coordinator_fee_reserve_target_sat)
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The fee reserve is below 95% of fee_reserve_sat."
      - alert: LnquorumFeeReserveBusy
        expr: lnquorum_node_free_fee_outputs_sat <= 0.2 * lnquorum_node_fee_outputs_sat
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "At most 20% of the fee outputs' value is free."
      - alert: LnquorumMissingBudgets
        expr: lnquorum_node_forwards_missing_budgets > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} forwards in flight have no budget for their claims."
      - alert: LnquorumForwardsRefused
        expr: sum by (reason) (increase(lnquorum_node_forwards_total{outcome="refused"}[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Forwards are refused with the reason {{ $labels.reason }}."
      - alert: LnquorumSlowUpdates
        expr: histogram_quantile(0.99, rate(lnquorum_node_step_duration_seconds_bucket[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of steps on {{ $labels.instance }} is above 1 s."
      - alert: LnquorumFaultyVoter
        expr: max by (voter) (lnquorum_coordinator_voter_faults_total) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.voter }} has sent an invalid response. It may be compromised."
      - alert: LnquorumVoterDispute
        expr: max(lnquorum_coordinator_disputes) > 0
        labels: { severity: critical }
        annotations:
          summary: "Two voters have contradicted each other, so one of them is faulty."
      - alert: LnquorumVoterClockSkew
        expr: min by (voter) (abs(lnquorum_coordinator_voter_clock_offset_seconds)) > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.voter }} is over 5 minutes from that of every coordinator."
      - alert: LnquorumSuspended
        expr: max(lnquorum_coordinator_suspended) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "New HTLCs have been suspended for an hour."
