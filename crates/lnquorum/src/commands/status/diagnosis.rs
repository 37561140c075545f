//! Whether the cluster can forward, close and punish now, and what prevents it.

use lnquorum_client::{HtlcRefusal, RefusalScope};
use lnquorum_failover::{HostState, HostStatus, Obstacle};
use lnquorum_protocol::{MAX_TIP_AGE_S, MIN_BUDGETED_SAT};
use lnquorum_setup::Name;
use serde::Serialize;

use self::Verdict::{Limited, No, Unknown, Yes};
use super::report::{StatusReport, VoterRow};

/// At the default poll interval, a running watchtower completes a pass every 10 s.
const MAX_PASS_AGE_S: u64 = 300;
/// A pool from which a watchtower can create the two fee outputs of a forward.
const MIN_POOL_SAT: u64 = 25_000;

/// Whether the cluster can do one thing, from the best answer to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Yes,
    /// In some cases only.
    Limited,
    /// The processes that know cannot be asked.
    Unknown,
    No,
}

/// The keys of `status --json` that the first line of the text summarizes.
#[derive(Serialize)]
pub struct Diagnosis {
    pub can_forward: Verdict,
    pub can_close: Verdict,
    pub can_punish: Verdict,
    /// The most severe first, and among equals a cause before its effects.
    pub problems: Vec<Problem>,
}

#[derive(Serialize)]
pub struct Problem {
    pub code: &'static str,
    pub reason: String,
    pub remedy: &'static str,
    /// What it leaves of forwarding, closing and punishing.
    #[serde(skip)]
    verdicts: [Verdict; 3],
}

impl Diagnosis {
    pub fn from_report(report: &StatusReport) -> Self {
        // Without a quorum, the voters' reports on everything else are incomplete.
        let mut problems = match report.check_close_quorum() {
            // Sealed voters still serve watchtowers.
            Some(problem) if problem.verdicts[2] == Yes => [problem]
                .into_iter()
                .chain(report.check_watchtowers())
                .collect(),
            Some(problem) => vec![problem],
            None => report.list_problems(),
        };
        problems.sort_by_key(|problem| std::cmp::Reverse(problem.verdicts.into_iter().max()));
        let [can_forward, can_close, can_punish] = std::array::from_fn(|index| {
            let verdicts = problems.iter().map(|problem| problem.verdicts[index]);
            verdicts.max().unwrap_or(Yes)
        });
        Self {
            can_forward,
            can_close,
            can_punish,
            problems,
        }
    }
}

impl Problem {
    fn from_refusal(refusal: HtlcRefusal, verdicts: [Verdict; 3]) -> Self {
        Self {
            code: refusal.name(),
            reason: refusal.to_string(),
            remedy: refusal.get_remedy(),
            verdicts,
        }
    }
}

impl StatusReport {
    fn list_problems(&self) -> Vec<Problem> {
        let is_suspended = self.limits.as_ref().is_some_and(|limits| limits.suspended);
        let checks = [
            self.check_quorum("update", self.update_quorum, [No, Yes, Yes]),
            self.check_node().or_else(|| self.check_node_start()),
            self.check_watchtowers(),
            self.check_settings_version(),
            is_suspended.then(|| Problem::from_refusal(HtlcRefusal::Suspended, [No, Yes, Yes])),
            self.check_signers().or_else(|| self.check_ledger_views()),
            self.check_fee_reserve(),
            self.check_missing_budgets(),
        ];
        let checks = checks.into_iter().chain(self.check_channels());
        let mut problems = Vec::from_iter(
            checks
                .chain([self.check_pruning(), self.check_standby()])
                .flatten(),
        );
        for problem in self.list_node_refusals() {
            if problems.iter().all(|other| other.code != problem.code) {
                problems.push(problem);
            }
        }
        problems
    }

    fn check_close_quorum(&self) -> Option<Problem> {
        // K devices sign a penalty, but a watchtower reads new secrets from a close quorum.
        let shortage = find_shortage(
            self.iter_devices(),
            self.threshold.into(),
            VoterRow::can_punish,
        );
        let can_read = find_shortage(self.voters.iter(), self.close_quorum, VoterRow::can_punish)
            .map_or(Yes, |_| Unknown);
        let can_punish = shortage.map_or(can_read, |(_, verdict)| verdict);
        self.check_quorum("close", self.close_quorum, [No, No, can_punish])
    }

    fn iter_devices(&self) -> impl Iterator<Item = &VoterRow> + Clone {
        (self.voters.iter()).filter(|voter| matches!(voter.name, Name::Device(_)))
    }

    fn check_quorum(&self, name: &str, quorum: usize, verdicts: [Verdict; 3]) -> Option<Problem> {
        // A coordinator that lacks the quorum activates a dormant voter.
        let can_vote = |voter: &VoterRow| voter.is_usable() || voter.is_dormant();
        let (count, worst) = find_shortage(self.voters.iter(), quorum, can_vote)?;
        let verdicts = verdicts.map(|verdict| verdict.min(worst));
        let other_key_count = (self.voters.iter())
            .filter(|voter| voter.has_other_key)
            .count();
        if count + other_key_count >= quorum {
            return Some(Problem {
                code: "outdated_manifest",
                reason: format!(
                    "{other_key_count} voters have other keys than this directory's manifest"
                ),
                remedy: "after a rotation, run `rotation join` on this directory; otherwise check their addresses",
                verdicts: [Unknown; 3],
            });
        }
        let sealed_count = self.voters.iter().filter(|voter| voter.is_sealed()).count();
        if sealed_count > 0 {
            return Some(Problem {
                code: "sealed_voters",
                reason: format!(
                    "{sealed_count} voters are sealed for a rotation and {count} are known to vote, but the {name} quorum is {quorum}"
                ),
                remedy: "finish `rotation switch` on every voter, or run `rotation abort`",
                verdicts,
            });
        }
        Some(Problem {
            code: HtlcRefusal::NoQuorum.name(),
            reason: format!("{count} voters are known to vote, but the {name} quorum is {quorum}"),
            remedy: match worst {
                _ if self.voters.iter().any(|voter| voter.has_other_release) => {
                    "install the same release on all hosts, because their frame versions differ"
                }
                Unknown => {
                    "run `status` with the directory of a running node, which hears the voters that dial out"
                }
                _ if self.voters.iter().any(VoterRow::is_starting) => {
                    "start the missing voters, and the node or a watchtower, which relays their reports"
                }
                _ => HtlcRefusal::NoQuorum.get_remedy(),
            },
            verdicts,
        })
    }

    fn check_node(&self) -> Option<Problem> {
        // Such a standby may claim only on command.
        let lacks_data = (self.failover)
            .is_some_and(|status| status.this_host.obstacle == Some(Obstacle::Detached));
        (!self.has_active_node).then(|| Problem {
            code: "no_node",
            reason: "no node or gateway is connected to the voters".into(),
            remedy: match lacks_data {
                true => "start the host that was active, or run `takeover` on this one if that host's disk is lost",
                false => "start it, or check its log",
            },
            verdicts: [No, Yes, Yes],
        })
    }

    fn check_standby(&self) -> Option<Problem> {
        let is_ready = |status: HostStatus| {
            status.this_host.is_ready() || status.other_host.is_some_and(HostState::is_ready)
        };
        let hosts = self.failover.filter(|status| !is_ready(*status));
        let detail = (self.failover_error.clone()).or(hosts.map(|status| status.to_string()))?;
        Some(Problem {
            code: "no_ready_standby",
            reason: format!("no standby is known to be ready ({detail})"),
            remedy: "start both hosts, and check their disks, bitcoinds and `[failover]` addresses",
            verdicts: [Yes; 3],
        })
    }

    fn check_node_start(&self) -> Option<Problem> {
        if self.is_node_unresponsive {
            return Some(Problem {
                code: "unresponsive_node",
                reason: "the node of this directory does not answer".into(),
                remedy: "wait until it has started, or check its log",
                verdicts: [Unknown, Yes, Yes],
            });
        }
        let count = self.uncertified_part_count;
        (count > 0).then(|| Problem {
            code: "uncertified_payments",
            reason: format!(
                "the voters lack {count} paid parts, which another host would pay again"
            ),
            remedy: "keep the node running until it has uploaded them, and do not fail over",
            verdicts: [Yes; 3],
        })
    }

    fn check_channels(&self) -> [Option<Problem>; 4] {
        let channels = self.node_channels.clone().unwrap_or_default();
        let (ready_count, failing_count) = (channels.ready_count, channels.failing_funding_count);
        [
            (ready_count > 0 && channels.usable_count == 0).then(|| Problem {
                code: "no_usable_channel",
                reason: format!("none of the {ready_count} ready channels has a connected peer"),
                remedy: "check that the peers can reach the node's peer port",
                verdicts: [No, Yes, Yes],
            }),
            channels.funding_error.map(|error| Problem {
                code: "failing_fundings",
                // A faulty voter chooses some of this text.
                reason: format!(
                    "{failing_count} fundings are not broadcast ({})",
                    error.replace(char::is_control, " ")
                ),
                remedy: "remove the cause, or cancel them with `channel close --force`",
                verdicts: [Yes; 3],
            }),
            channels.is_data_log_full.then(|| Problem {
                code: "full_data_log",
                reason: "the standby lacks too many records, so payments, invoices and settings are refused".into(),
                remedy: "start the standby, or remove the table [failover] and restart",
                verdicts: [Yes; 3],
            }),
            channels.lacks_fee_policy.then(|| Problem {
                code: "no_routing_fees",
                reason: "this host has taken over the channels without their routing fees, and charges none".into(),
                remedy: "run `fees set`, with 0 to keep that",
                verdicts: [Yes; 3],
            }),
        ]
    }

    /// One of any K devices must keep the whole history, so K that are set to prune block all pruning.
    fn check_pruning(&self) -> Option<Problem> {
        let histories = self.iter_devices().filter_map(|voter| voter.history);
        let count = histories.filter(|history| history.is_set_to_prune).count();
        (count >= self.threshold.into()).then(|| Problem {
            code: "blocked_pruning",
            reason: format!(
                "{count} devices have recent_history_count, so no voter prunes its history"
            ),
            remedy: "remove it from all but K-1 devices, and restart them",
            verdicts: [Yes; 3],
        })
    }

    fn check_watchtowers(&self) -> Option<Problem> {
        if !self.has_current_watchtower {
            // The node closes and punishes too, but cannot pay for the claim of an HTLC.
            let verdict = if self.has_active_node { Limited } else { No };
            return Some(Problem::from_refusal(
                HtlcRefusal::NoWatchtower,
                [No, verdict, verdict],
            ));
        }
        let current = || self.watchtowers.iter().filter(|row| row.is_current);
        let age_s = current().filter_map(|row| row.pass_age_s).min()?;
        if age_s > MAX_PASS_AGE_S {
            let verdict = if self.has_active_node {
                Limited
            } else {
                Unknown
            };
            return Some(Problem {
                code: "silent_watchtowers",
                reason: format!("no watchtower has completed a pass for {age_s} s"),
                remedy: HtlcRefusal::NoWatchtower.get_remedy(),
                verdicts: [Yes, verdict, verdict],
            });
        }
        let failing_count = (current().filter(|row| row.pass_age_s <= Some(MAX_PASS_AGE_S)))
            .filter_map(|row| Some(row.last_pass?.failing_channel_count))
            .min()?;
        (failing_count > 0).then(|| Problem {
            code: "failing_watchtowers",
            reason: format!("every watchtower fails on at least {failing_count} channels"),
            remedy: "read their logs, and check the fee reserve",
            verdicts: [Yes, Limited, Limited],
        })
    }

    /// The node adopts an unexpired amendment from one voter, and it can expire before it spreads.
    fn check_settings_version(&self) -> Option<Problem> {
        let version = self.node_settings_version?;
        let missing_count = (self.voters.iter())
            .filter(|voter| voter.settings_version.is_some_and(|own| own < version))
            .count();
        (self.voters.len() - missing_count < self.update_quorum).then(|| Problem {
            code: "unfinished_amendment",
            reason: format!("the node uses settings version {version}, which {missing_count} voters lack"),
            remedy: "submit that amendment again; if it has expired, propose and approve the same change",
            verdicts: [No, Yes, Yes],
        })
    }

    /// Consoles approve no other amendment for a version that only a minority of the voters has.
    pub(super) fn select_settings_remedy(&self) -> &'static str {
        let current_version = self.limits.as_ref().map(|limits| limits.settings_version);
        let has_later_version = (self.voters.iter()).any(|voter| {
            voter.has_conflicting_settings && voter.settings_version > current_version
        });
        match has_later_version {
            true => {
                "submit the amendment of the SETTINGS voters again; if it has expired, propose and approve the same change"
            }
            false => "submit any amendment, which replaces that of the SETTINGS voters",
        }
    }

    fn check_signers(&self) -> Option<Problem> {
        let devices = self.iter_devices();
        let can_sign =
            |voter: &VoterRow| voter.is_healthy() && voter.ledger_tip_age_s <= Some(MAX_TIP_AGE_S);
        let threshold = usize::from(self.threshold);
        let (count, verdict) = find_shortage(devices.clone(), threshold, can_sign)?;
        let has_ledger = |voter: &VoterRow| voter.is_usable() && !voter.is_ledger_stale;
        let may_sign = |voter: &VoterRow| {
            has_ledger(voter)
                && !voter.has_wrong_clock()
                && voter.ledger_tip_age_s <= Some(MAX_TIP_AGE_S)
        };
        if find_shortage(devices.clone(), threshold, may_sign).is_none() {
            return Some(Problem {
                code: "conflicting_settings",
                reason: format!(
                    "{count} healthy devices have the settings of most voters, but a new HTLC needs {threshold}"
                ),
                remedy: self.select_settings_remedy(),
                verdicts: [Unknown, Yes, Yes],
            });
        }
        // Devices check fees and wallet inputs against their ledger view.
        let claim_verdict = find_shortage(devices, threshold, has_ledger).map_or(Yes, |_| Limited);
        Some(Problem {
            code: "too_few_signers",
            reason: format!(
                "{count} devices have a recent block and a correct clock, but a new HTLC needs {threshold}"
            ),
            remedy: "check the devices' bitcoinds and clocks",
            verdicts: [verdict, claim_verdict, claim_verdict],
        })
    }

    /// Votes on fail-backs and on the expiry of allowances need a current ledger view.
    fn check_ledger_views(&self) -> Option<Problem> {
        let quorum = self.update_quorum;
        let has_ledger = |voter: &VoterRow| voter.is_usable() && !voter.is_ledger_stale;
        let (count, _) = find_shortage(self.voters.iter(), quorum, has_ledger)?;
        let has_quorum = find_shortage(self.voters.iter(), quorum, VoterRow::is_usable).is_none();
        has_quorum.then(|| Problem {
            code: "stale_voters",
            reason: format!(
                "{count} voters have a current ledger view, but new forwards and fail-backs can need {quorum}"
            ),
            remedy: "check the bitcoinds of the STALE voters",
            verdicts: [Limited, Yes, Yes],
        })
    }

    fn check_fee_reserve(&self) -> Option<Problem> {
        const DEPOSIT: &str =
            "deposit to the address that `lnquorum wallet address --fee-reserve` prints";
        let Some((reserve, limits)) = self.fee_reserve.zip(self.limits.as_ref()) else {
            return Some(Problem {
                code: "unknown_fee_reserve",
                reason: "too few processes report the limits and the fee reserve's balance".into(),
                remedy: "wait for their scans of the ledger, or check their bitcoinds and links",
                verdicts: [Unknown, Yes, Yes],
            });
        };
        let (balance_sat, total_sat) = (reserve.balance_sat, limits.limits.fee_reserve_sat);
        let (cause, remedy) = if balance_sat == 0 {
            ("the fee reserve is empty".into(), DEPOSIT)
        } else if total_sat == 0 {
            (
                "fee_reserve_sat is 0".into(),
                "raise it with the amendment `limits`",
            )
        } else if reserve.max_forward_sat >= MIN_BUDGETED_SAT {
            return None;
        } else if reserve.fee_output_sat == 0 && reserve.pool_sat >= total_sat.min(MIN_POOL_SAT) {
            (
                "no fee output is at depth yet".into(),
                "wait for a watchtower's transaction and its confirmations, or read its log",
            )
        } else if balance_sat < total_sat {
            let cause = format!("the fee reserve has only {balance_sat} of {total_sat} sat");
            (cause, DEPOSIT)
        } else {
            let cause = format!(
                "only {} of the fee outputs' {} sat are free",
                reserve.free_sat, reserve.fee_output_sat
            );
            (cause, HtlcRefusal::FeeReserve.get_remedy())
        };
        Some(Problem {
            code: HtlcRefusal::FeeReserve.name(),
            reason: format!("{cause}, so HTLCs from {MIN_BUDGETED_SAT} sat up are refused"),
            remedy,
            verdicts: [Limited, if balance_sat == 0 { Limited } else { Yes }, Yes],
        })
    }

    fn check_missing_budgets(&self) -> Option<Problem> {
        let count = self.fee_reserve?.missing_budget_count;
        (count > 0).then(|| Problem {
            code: "missing_budgets",
            reason: format!(
                "{count} forwards from before the upgrade have no budget yet, so only the pool and the wallet pay for their claims"
            ),
            remedy: "keep the node running until it has found free fee outputs for them",
            verdicts: [Yes, Limited, Yes],
        })
    }

    /// Lists why the node refuses new HTLCs now, then the limits that it has reached in the last minute.
    fn list_node_refusals(&self) -> impl Iterator<Item = Problem> {
        let current = self.current_refusal.map(|refusal| {
            let is_outage = refusal.get_scope() == RefusalScope::Outage;
            Problem::from_refusal(refusal, [if is_outage { No } else { Limited }, Yes, Yes])
        });
        let recent = (self.recent_refusals.iter())
            .filter(|refusal| refusal.get_scope() == RefusalScope::Limit)
            .map(|&refusal| Problem {
                reason: format!("forwards were refused in the last minute, because {refusal}"),
                ..Problem::from_refusal(refusal, [Limited, Yes, Yes])
            });
        current.into_iter().chain(recent)
    }
}

/// Returns how many of `voters` pass `is_counted`, if that is below `required_count`. The verdict is
/// `Unknown` if the voters without a known state could make up the difference.
fn find_shortage<'a>(
    voters: impl Iterator<Item = &'a VoterRow> + Clone,
    required_count: usize,
    is_counted: impl Fn(&VoterRow) -> bool,
) -> Option<(usize, Verdict)> {
    let count = voters.clone().filter(|voter| is_counted(voter)).count();
    let unknown_count = voters.filter(|voter| voter.state.is_none()).count();
    let is_certain = count + unknown_count < required_count;
    (count < required_count).then_some((count, if is_certain { No } else { Unknown }))
}
