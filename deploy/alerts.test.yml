# Run with `promtool test rules deploy/alerts.test.yml`.
# In each test, the series are healthy for 70 minutes, which outlasts every `for`, and then fail.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'lnquorum_ready{instance="v0"}', values: 1+0x70 0+0x80 }
      - { series: 'lnquorum_ready{instance="v1"}', values: 1+0x70 0+0x80 }
      - { series: 'lnquorum_ready{instance="v2"}', values: 1+0x151 }
      - { series: 'lnquorum_ready{instance="v3"}', values: 1+0x151 }
      - { series: 'lnquorum_close_quorum', values: 3+0x151 }
    alert_rule_test:
      - { alertname: LnquorumCannotClose, eval_time: 70m }
      - alertname: LnquorumCannotClose
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Too few voters are ready for a force close. On-chain deadlines can be missed." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_ready', values: 1+0x70 stale }
    alert_rule_test:
      - { alertname: LnquorumCannotClose, eval_time: 70m }
      - alertname: LnquorumCannotClose
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Too few voters are ready for a force close. On-chain deadlines can be missed." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_ready{instance="v0"}', values: 1+0x70 0+0x80 }
      - { series: 'lnquorum_ready{instance="v1"}', values: 1+0x70 0+0x80 }
      - { series: 'lnquorum_ready{instance="v2"}', values: 1+0x151 }
      - { series: 'lnquorum_ready{instance="v3"}', values: 1+0x151 }
      - { series: 'lnquorum_update_quorum', values: 3+0x151 }
    alert_rule_test:
      - { alertname: LnquorumCannotUpdate, eval_time: 70m }
      - alertname: LnquorumCannotUpdate
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Too few voters are ready. Channel updates are refused." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_ready{instance="v0"}', values: 1+0x70 0+0x80 }
      - { series: 'lnquorum_ready{instance="v1"}', values: 1+0x151 }
      - { series: 'lnquorum_ready{instance="v2"}', values: 1+0x151 }
      - { series: 'lnquorum_ready{instance="v3"}', values: 1+0x151 }
      - { series: 'lnquorum_close_quorum', values: 3+0x151 }
    alert_rule_test:
      - { alertname: LnquorumNoCloseMargin, eval_time: 70m }
      - alertname: LnquorumNoCloseMargin
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "One more voter failure blocks force closes." }
  - interval: 1m
    input_series:
      - { series: 'up{job="lnquorum", instance="v0"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumVoterDown, eval_time: 70m }
      - alertname: LnquorumVoterDown
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: v0, job: lnquorum }
            exp_annotations: { summary: "v0 is down, catching up or frozen." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_ready{instance="v0"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumVoterDown, eval_time: 70m }
      - alertname: LnquorumVoterDown
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: v0 }
            exp_annotations: { summary: "v0 is down, catching up or frozen." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_lost_state{instance="v0"}', values: 0+0x70 1+0x80 }
    alert_rule_test:
      - { alertname: LnquorumVoterLostState, eval_time: 70m }
      - alertname: LnquorumVoterLostState
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical, instance: v0 }
            exp_annotations: { summary: "v0 has lost its store, and too few intact voters have reported to it." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_connections{instance="v0"}', values: 3+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumVoterDisconnected, eval_time: 70m }
      - alertname: LnquorumVoterDisconnected
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical, instance: v0 }
            exp_annotations: { summary: "Neither the node nor a watchtower is connected to v0." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_certified_steps{instance="v0"}', values: 100+1x70 170+0x80 }
      - { series: 'lnquorum_certified_steps{instance="v1"}', values: 100+1x151 }
      - { series: 'lnquorum_certified_steps{instance="v2"}', values: 100+1x151 }
    alert_rule_test:
      - { alertname: LnquorumVoterLagging, eval_time: 70m }
      - alertname: LnquorumVoterLagging
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: v0 }
            exp_annotations: { summary: "v0 is more than two minutes behind the median voter." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_ledger_fresh{instance="v0"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumLedgerStale, eval_time: 70m }
      - alertname: LnquorumLedgerStale
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: v0 }
            exp_annotations: { summary: "The bitcoind of v0 is unreachable or behind." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_ledger_height{instance="v0"}', values: 100+1x70 170+0x80 }
      - { series: 'lnquorum_ledger_height{instance="v1"}', values: 100+1x151 }
      - { series: 'lnquorum_ledger_height{instance="v2"}', values: 100+1x151 }
    alert_rule_test:
      - { alertname: LnquorumLedgerStale, eval_time: 70m }
      - alertname: LnquorumLedgerStale
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: v0 }
            exp_annotations: { summary: "The bitcoind of v0 is unreachable or behind." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_nearest_htlc_expiry_height{instance="v0"}', values: 106+0x151 }
      - { series: 'lnquorum_ledger_height{instance="v0"}', values: 100+0x70 101+0x80 }
    alert_rule_test:
      - { alertname: LnquorumHtlcDeadlineNear, eval_time: 70m }
      - alertname: LnquorumHtlcDeadlineNear
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "An HTLC on an open channel expires in 5 blocks." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_htlc_deadline_blocks{instance="node"}', values: 6+0x70 5+0x80 }
    alert_rule_test:
      - { alertname: LnquorumHtlcDeadlineNear, eval_time: 70m }
      - alertname: LnquorumHtlcDeadlineNear
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "An HTLC on an open channel expires in 5 blocks." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_policy_refusals_total{instance="v0", rule="forward_once"}', values: 0+0x70 1+1x80 }
    alert_rule_test:
      - { alertname: LnquorumPolicyRefusal, eval_time: 70m }
      - alertname: LnquorumPolicyRefusal
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: v0, rule: forward_once }
            exp_annotations: { summary: "v0 refused a request under rule forward_once. The node may be compromised." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_threshold', values: 2+0x151 }
      - { series: 'lnquorum_sign_check_refusals_total{instance="v0", rule="fee_reserve"}', values: 0+1x151 }
      - { series: 'lnquorum_sign_check_refusals_total{instance="v1", rule="fee_reserve"}', values: 0+0x70 1+1x80 }
    alert_rule_test:
      - { alertname: LnquorumSignCheckRefusal, eval_time: 70m }
      - alertname: LnquorumSignCheckRefusal
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, rule: fee_reserve }
            exp_annotations: { summary: "2 voters refused to sign under rule fee_reserve." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_free_slots', values: 1000+0x70 999+0x80 }
    alert_rule_test:
      - { alertname: LnquorumFewFreeSlots, eval_time: 70m }
      - alertname: LnquorumFewFreeSlots
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Only 999 more channels can be opened under max_slot_count." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_commit_duration_seconds_bucket{instance="v0", le="0.001"}', values: 0+60x70 4200+0x80 }
      - { series: 'lnquorum_commit_duration_seconds_bucket{instance="v0", le="2.048"}', values: 0+60x70 4200+0x80 }
      - { series: 'lnquorum_commit_duration_seconds_bucket{instance="v0", le="+Inf"}', values: 0+60x151 }
    alert_rule_test:
      - { alertname: LnquorumSlowDisk, eval_time: 70m }
      - alertname: LnquorumSlowDisk
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: v0 }
            exp_annotations: { summary: "The p99 of durable writes on v0 is 2.048 s." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_clock_jumps_total{instance="v0"}', values: 0+0x70 1+1x80 }
    alert_rule_test:
      - { alertname: LnquorumClockJump, eval_time: 70m }
      - alertname: LnquorumClockJump
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: v0 }
            exp_annotations: { summary: "v0 was suspended, or its clock jumped. Never resume a device's memory snapshot twice." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_node_available{instance="node"}', values: 1+0x70 stale }
    alert_rule_test:
      - { alertname: LnquorumNodeDown, eval_time: 70m }
      - alertname: LnquorumNodeDown
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No node or gateway is running. Nothing is forwarded." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_node_available{instance="node"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumNodeUnavailable, eval_time: 70m }
      - alertname: LnquorumNodeUnavailable
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical, instance: node }
            exp_annotations: { summary: "node reaches no update quorum. Nothing is forwarded." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_close_margin{instance="node"}', values: 0+0x70 -1+0x80 }
    alert_rule_test:
      - { alertname: LnquorumCoordinatorCannotClose, eval_time: 70m }
      - alertname: LnquorumCoordinatorCannotClose
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical, instance: node }
            exp_annotations: { summary: "node reaches too few voters for a force close." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_ledger_fresh{instance="node"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumCoordinatorLedgerStale, eval_time: 70m }
      - alertname: LnquorumCoordinatorLedgerStale
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical, instance: node }
            exp_annotations: { summary: "The bitcoind of node is unreachable, so it sees no breach or deadline." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_ledger_tip_age_seconds{instance="node"}', values: 9000+0x70 9001+0x80 }
    alert_rule_test:
      - { alertname: LnquorumLedgerTipOld, eval_time: 70m }
      - alertname: LnquorumLedgerTipOld
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: node }
            exp_annotations: { summary: "The newest block of node is over 2.5 hours old. New HTLCs stop before it is 3 hours old." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_watchtower_current{watchtower="watchtower"}', values: 0+0x151 }
      - { series: 'lnquorum_coordinator_watchtower_current{watchtower="watchtower1"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumNoWatchtower, eval_time: 70m }
      - alertname: LnquorumNoWatchtower
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No watchtower has a pass in the last 6 blocks. New HTLCs are refused, and pending ones are not claimed." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_node_has_watchtower{instance="node"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumNoWatchtower, eval_time: 70m }
      - alertname: LnquorumNoWatchtower
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No watchtower has a pass in the last 6 blocks. New HTLCs are refused, and pending ones are not claimed." }
  - interval: 1m
    input_series:
      - { series: 'up{job="lnquorum-watchtower", instance="w0"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumWatchtowerDown, eval_time: 70m }
      - alertname: LnquorumWatchtowerDown
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: w0, job: lnquorum-watchtower }
            exp_annotations: { summary: "The watchtower w0 is down." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_watchtower_current{watchtower="watchtower1"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumWatchtowerStalled, eval_time: 70m }
      - alertname: LnquorumWatchtowerStalled
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, watchtower: watchtower1 }
            exp_annotations: { summary: "watchtower1 has completed no recent pass." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_watchtower_pass_age_seconds{watchtower="watchtower1"}', values: 300+0x70 301+0x80 }
    alert_rule_test:
      - { alertname: LnquorumWatchtowerStalled, eval_time: 70m }
      - alertname: LnquorumWatchtowerStalled
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, watchtower: watchtower1 }
            exp_annotations: { summary: "watchtower1 has completed no recent pass." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_watchtower_failing_channels{watchtower="watchtower1"}', values: 0+0x70 2+0x80 }
    alert_rule_test:
      - { alertname: LnquorumWatchtowerFailing, eval_time: 70m }
      - alertname: LnquorumWatchtowerFailing
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical, watchtower: watchtower1 }
            exp_annotations: { summary: "watchtower1 fails to resolve 2 channels." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_fee_reserve_balance_sat', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumFeeReserveEmpty, eval_time: 70m }
      - alertname: LnquorumFeeReserveEmpty
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "The fee reserve is empty, or fee_reserve_sat is 0. HTLCs from 6,000 sat up are refused." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_fee_reserve_target_sat', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumFeeReserveEmpty, eval_time: 70m }
      - alertname: LnquorumFeeReserveEmpty
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "The fee reserve is empty, or fee_reserve_sat is 0. HTLCs from 6,000 sat up are refused." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_fee_reserve_balance_sat', values: 950+0x70 949+0x80 }
      - { series: 'lnquorum_coordinator_fee_reserve_target_sat', values: 1000+0x151 }
    alert_rule_test:
      - { alertname: LnquorumFeeReserveLow, eval_time: 70m }
      - alertname: LnquorumFeeReserveLow
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The fee reserve is below 95% of fee_reserve_sat." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_node_free_fee_outputs_sat', values: 201+0x70 200+0x80 }
      - { series: 'lnquorum_node_fee_outputs_sat', values: 1000+0x151 }
    alert_rule_test:
      - { alertname: LnquorumFeeReserveBusy, eval_time: 70m }
      - alertname: LnquorumFeeReserveBusy
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "At most 20% of the fee outputs' value is free." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_node_forwards_missing_budgets', values: 0+0x70 2+0x80 }
    alert_rule_test:
      - { alertname: LnquorumMissingBudgets, eval_time: 70m }
      - alertname: LnquorumMissingBudgets
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "2 forwards in flight have no budget for their claims." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_node_forwards_total{outcome="unroutable", reason="peer_offline"}', values: 0+1x151 }
      - { series: 'lnquorum_node_forwards_total{outcome="refused", reason="fee_reserve"}', values: 0+0x70 1+1x80 }
    alert_rule_test:
      - { alertname: LnquorumForwardsRefused, eval_time: 70m }
      - alertname: LnquorumForwardsRefused
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, reason: fee_reserve }
            exp_annotations: { summary: "Forwards are refused with the reason fee_reserve." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_node_step_duration_seconds_bucket{instance="node", le="0.001"}', values: 0+60x70 4200+0x80 }
      - { series: 'lnquorum_node_step_duration_seconds_bucket{instance="node", le="8.192"}', values: 0+60x70 4200+0x80 }
      - { series: 'lnquorum_node_step_duration_seconds_bucket{instance="node", le="+Inf"}', values: 0+60x151 }
    alert_rule_test:
      - { alertname: LnquorumSlowUpdates, eval_time: 70m }
      - alertname: LnquorumSlowUpdates
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: node }
            exp_annotations: { summary: "The p99 of steps on node is above 1 s." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_voter_faults_total{voter="device1"}', values: 0+0x70 1+0x80 }
    alert_rule_test:
      - { alertname: LnquorumFaultyVoter, eval_time: 70m }
      - alertname: LnquorumFaultyVoter
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical, voter: device1 }
            exp_annotations: { summary: "device1 has sent an invalid response. It may be compromised." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_disputes', values: 0+0x70 1+0x80 }
    alert_rule_test:
      - { alertname: LnquorumVoterDispute, eval_time: 70m }
      - alertname: LnquorumVoterDispute
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Two voters have contradicted each other, so one of them is faulty." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_voter_clock_offset_seconds{voter="device1"}', values: 300+0x70 -259200+0x80 }
    alert_rule_test:
      - { alertname: LnquorumVoterClockSkew, eval_time: 70m }
      - alertname: LnquorumVoterClockSkew
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, voter: device1 }
            exp_annotations: { summary: "The clock of device1 is over 5 minutes from that of every coordinator." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_coordinator_suspended', values: 0+0x70 1+0x80 }
    alert_rule_test:
      - { alertname: LnquorumSuspended, eval_time: 70m }
      - alertname: LnquorumSuspended
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "New HTLCs have been suspended for an hour." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_failover_standby_ready{instance="node"}', values: 1+0x70 0+0x80 }
    alert_rule_test:
      - { alertname: LnquorumNoStandby, eval_time: 70m }
      - alertname: LnquorumNoStandby
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "No standby is ready, so a failure of the active host can stop all forwards." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_failover_degraded{instance="node"}', values: 0+0x70 1+0x80 }
    alert_rule_test:
      - { alertname: LnquorumHostDegraded, eval_time: 70m }
      - alertname: LnquorumHostDegraded
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: node }
            exp_annotations: { summary: "The disk or the bitcoind of node does not work." }
  - interval: 1m
    input_series:
      - { series: 'lnquorum_history_prunable_slots{instance="v0"}', values: 3+0x151 }
      - { series: 'lnquorum_history_pruned_secrets{instance="v0"}', values: 0+10x70 700+0x80 }
    alert_rule_test:
      - { alertname: LnquorumPruningBlocked, eval_time: 70m }
      - alertname: LnquorumPruningBlocked
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: warning, instance: v0 }
            exp_annotations: { summary: "v0 cannot prune its history, so its disk fills up." }
  # A dormant voter lags, and may have neither reports nor blocks.
  - interval: 1m
    input_series:
      - { series: 'lnquorum_dormant{instance="v0"}', values: 1+0x151 }
      - { series: 'lnquorum_ready{instance="v0"}', values: 0+0x151 }
      - { series: 'lnquorum_ledger_fresh{instance="v0"}', values: 0+0x151 }
      - { series: 'lnquorum_certified_steps{instance="v0"}', values: 0+0x151 }
      - { series: 'lnquorum_certified_steps{instance="v1"}', values: 0+10x151 }
      - { series: 'lnquorum_certified_steps{instance="v2"}', values: 0+10x151 }
    alert_rule_test:
      - { alertname: LnquorumVoterDown, eval_time: 140m }
      - { alertname: LnquorumVoterLagging, eval_time: 140m }
      - { alertname: LnquorumLedgerStale, eval_time: 140m }
