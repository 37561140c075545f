//! The status as text for a terminal.

use std::fmt::{self, Display, Formatter};

use lnquorum_client::VoterState;

use lnquorum_protocol::{MIN_BUDGETED_SAT, WATCHTOWER_LAG_BLOCKS};

use super::Status;
use super::diagnosis::{Diagnosis, Problem, Verdict};
use super::report::{MAX_CLOCK_SKEW_S, StatusReport, VoterRow, WatchtowerRow};

impl Display for Status {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write!(output, "{}\n{}", self.diagnosis, self.report)
    }
}

/// The verdicts and the most severe problem, then a line for each other problem.
impl Display for Diagnosis {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Some((first, others)) = self.problems.split_first() else {
            return writeln!(output, "The cluster can forward, close and punish.");
        };
        let [forward, close, punish] =
            [self.can_forward, self.can_close, self.can_punish].map(|verdict| match verdict {
                Verdict::Yes => "can",
                Verdict::Limited => "can only PARTLY",
                Verdict::Unknown => "MAY FAIL to",
                Verdict::No => "CANNOT",
            });
        writeln!(
            output,
            "The cluster {forward} forward, {close} close and {punish} punish: {first}"
        )?;
        (others.iter()).try_for_each(|problem| writeln!(output, "Also, {problem}"))
    }
}

impl Display for Problem {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write!(output, "{}; {}.", self.reason, self.remedy)
    }
}

impl Display for WatchtowerRow {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Some((pass, age_s)) = self.last_pass.zip(self.pass_age_s) else {
            return write!(output, "{}: NO pass", self.label);
        };
        let state = if self.is_current { "" } else { "LAGS, " };
        write!(
            output,
            "{}: {state}last pass {age_s} s ago, at height {}",
            self.label, pass.height
        )?;
        match pass.failing_channel_count {
            0 => Ok(()),
            count => write!(output, ", FAILING on {count} channels"),
        }
    }
}

impl Display for StatusReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            threshold,
            device_count,
            witness_count,
            healthy_voter_count,
            ..
        } = self;
        let voter_count = self.voters.len();
        writeln!(
            output,
            "Cluster       {threshold}-of-{device_count} devices, {witness_count} witnesses; {healthy_voter_count} of {voter_count} voters are healthy"
        )?;
        writeln!(
            output,
            "Updates       {}",
            format_margin(self.update_margin, self.update_quorum)
        )?;
        writeln!(
            output,
            "Force closes  {}",
            format_margin(self.close_margin, self.close_quorum)
        )?;
        if let Some(hosts) = self.failover {
            writeln!(output, "Failover      {hosts}")?;
        }
        match self.has_current_watchtower {
            true => writeln!(output, "Watchtowers   at least one is current")?,
            false => writeln!(
                output,
                "Watchtowers   NONE has a pass in the last {WATCHTOWER_LAG_BLOCKS} blocks, so new HTLCs are refused; start one, or check its log"
            )?,
        }
        for watchtower in &self.watchtowers {
            writeln!(output, "              {watchtower}")?;
        }
        if let Some(reserve) = self.fee_reserve {
            writeln!(
                output,
                "Fee reserve   {} sat: {} in the pool, and {} in fee outputs, of which {} are free",
                reserve.balance_sat, reserve.pool_sat, reserve.fee_output_sat, reserve.free_sat
            )?;
            write!(
                output,
                "Forwards      of up to {} sat",
                reserve.max_forward_sat
            )?;
            if let Some(current) = &self.limits {
                write!(
                    output,
                    "; those below {MIN_BUDGETED_SAT} sat use {} of {} sat",
                    reserve.unbudgeted_sat, current.limits.max_unbudgeted_sat
                )?;
            }
            writeln!(output)?;
        }
        let (channel_count, htlc_count) = (
            format_optional(self.open_channel_count),
            format_optional(self.pending_htlc_count),
        );
        writeln!(
            output,
            "Channels      {channel_count} open, {htlc_count} HTLCs pending"
        )?;
        if let Some(channels) = &self.node_channels {
            writeln!(output, "              {} usable", channels.usable_count)?;
        }
        if let Some(expiry) = self.nearest_htlc_expiry {
            let block_count = self
                .ledger_height
                .map(|height| i128::from(expiry) - i128::from(height));
            writeln!(
                output,
                "Deadline      the nearest HTLC expires at height {expiry}, in {} blocks",
                format_optional(block_count)
            )?;
        }
        if let Some(exposure) = &self.proof_of_work {
            let names = Vec::from_iter(exposure.light_voters.iter().map(ToString::to_string));
            writeln!(
                output,
                "Light voters  {}; {} sat in channels, the wallet and the fee reserve depend on proof of work:\n              {}",
                format_optional((!names.is_empty()).then(|| names.join(", "))),
                format_optional(exposure.funds_sat),
                exposure.assumption
            )?;
        }
        writeln!(output, "Fingerprint   {}", self.fingerprint)?;
        if let Some(node_id) = &self.node_id {
            writeln!(output, "Node id       {node_id}")?;
        }
        if let Some(count) = self.free_slot_count {
            writeln!(output, "Key slots     {count} free")?;
        }
        writeln!(
            output,
            "\nVOTER      STATE     ROUND TRIP  LAG (STEPS)   HEIGHT   TIP AGE      CLOCK  SECRETS TO COPY"
        )?;
        self.voters
            .iter()
            .try_for_each(|voter| write_row(output, voter))?;
        let notes = self.list_notes();
        if !notes.is_empty() {
            writeln!(output)?;
        }
        // A faulty voter chooses some of this text, so it must not reach the terminal as is.
        notes
            .iter()
            .try_for_each(|note| writeln!(output, "{}", note.replace(char::is_control, " ")))
    }
}

impl StatusReport {
    fn list_notes(&self) -> Vec<String> {
        let mut notes = Vec::new();
        for VoterRow {
            name,
            state,
            error,
            history,
            fault_count,
            last_fault,
            ..
        } in &self.voters
        {
            notes.extend(last_fault.iter().map(|fault| {
                format!("{name} is FAULTY: {fault_count} invalid responses, the last: {fault}")
            }));
            notes.extend(
                error
                    .iter()
                    .map(|error| format!("{name} did not answer: {error}")),
            );
            if let Some(count) = history
                .map(|history| history.corruption_count)
                .filter(|count| *count > 0)
            {
                notes.push(format!(
                    "{name} found {count} damaged history pages; check its disk"
                ));
            }
            if *state == Some(VoterState::Lost) {
                notes.push(format!(
                    "{name} has LOST its state, and needs the reports of {} intact voters; if fewer exist, see `lnquorum recover --help`",
                    self.close_quorum - 1
                ));
            }
            if *state == Some(VoterState::Dormant) {
                notes.push(format!(
                    "{name} is dormant, and counts as one failure until a coordinator activates it"
                ));
            }
            if state.is_none() {
                notes.push(format!("{name} dials out, so only the node knows its state; it is not counted as healthy"));
            }
        }
        let stale_voters =
            (self.voters.iter()).filter(|voter| voter.is_voting() && voter.is_ledger_stale);
        notes.extend(stale_voters.map(|VoterRow { name, .. }| {
            let is_light = (self.proof_of_work.iter()).any(|exposure| exposure.light_voters.contains(name));
            let source = if is_light { "the watchtowers" } else { "its bitcoind" };
            format!("{name} has a STALE ledger view, and is not counted as healthy; check {source} and its log")
        }));
        let skewed_voters = self.voters.iter().filter(|voter| voter.has_wrong_clock());
        notes.extend(skewed_voters.map(|VoterRow { name, .. }| {
            format!("{name} has a wrong CLOCK, and is not counted as healthy; synchronize it")
        }));
        let remedy = self.select_settings_remedy();
        let conflicting_voters =
            (self.voters.iter()).filter(|voter| voter.has_conflicting_settings);
        notes.extend(conflicting_voters.map(|VoterRow { name, .. }| {
            format!("{name} has SETTINGS that most voters lack, and is not counted as healthy; if that persists, {remedy}")
        }));
        if self.host_clock_offset_s.unsigned_abs() > MAX_CLOCK_SKEW_S {
            notes.push(format!(
                "This host's CLOCK is {:+} s from the voters' median; synchronize it, or theirs",
                self.host_clock_offset_s
            ));
        }
        notes.extend(self.disputes.iter().map(|(first, second)| {
            format!("{first} and {second} are in DISPUTE: they signed different points, so one is faulty")
        }));
        notes.extend(
            self.slot_pool_error
                .iter()
                .map(|error| format!("The key slots cannot be refilled: {error}")),
        );
        notes.extend(
            self.node_error
                .iter()
                .map(|error| format!("Faults and free key slots are unknown: {error}")),
        );
        notes
    }
}

fn write_row(output: &mut Formatter<'_>, voter: &VoterRow) -> fmt::Result {
    let state = match voter.state {
        _ if voter.fault_count > 0 => "FAULTY".into(),
        _ if voter.is_voting() && voter.has_wrong_clock() => "CLOCK".into(),
        _ if voter.is_voting() && voter.is_ledger_stale => "STALE".into(),
        _ if voter.is_voting() && voter.has_conflicting_settings => "SETTINGS".into(),
        Some(state) => format!("{state:?}").to_lowercase(),
        None => "unknown".into(),
    };
    writeln!(
        output,
        "{:<10} {state:<9} {:>10} {:>12} {:>8} {:>9} {:>10} {:>16}",
        voter.name,
        format_optional(
            voter
                .round_trip_ms
                .map(|time_ms| format!("{time_ms:.1} ms"))
        ),
        format_optional(voter.lag_step_count),
        format_optional(voter.ledger_height),
        format_optional(voter.ledger_tip_age_s.map(|age_s| format!("{age_s} s"))),
        format_optional(
            voter
                .clock_offset_s
                .map(|offset_s| format!("{offset_s:+} s"))
        ),
        format_optional(voter.history.map(|history| history.missing_count)),
    )
}

fn format_margin(margin: isize, quorum: usize) -> String {
    match margin {
        ..0 => format!("UNAVAILABLE: {} short of the quorum of {quorum}", -margin),
        0 => format!("available, but survive NO further failure (quorum {quorum})"),
        1 => format!("survive 1 more failure (quorum {quorum})"),
        _ => format!("survive {margin} more failures (quorum {quorum})"),
    }
}

fn format_optional(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}
