//! The status as text for a terminal.

use std::fmt::{self, Display, Formatter};

use lnquorum_client::VoterState;

use lnquorum_protocol::WATCHTOWER_LAG_BLOCKS;

use super::report::{StatusReport, VoterRow};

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
        match self.has_current_watchtower {
            true => writeln!(output, "Watchtowers   at least one is current")?,
            false => writeln!(
                output,
                "Watchtowers   NONE has a pass in the last {WATCHTOWER_LAG_BLOCKS} blocks, so new HTLCs are refused; start one, or check its log"
            )?,
        }
        let (channel_count, htlc_count) = (
            format_optional(self.open_channel_count),
            format_optional(self.pending_htlc_count),
        );
        writeln!(
            output,
            "Channels      {channel_count} open, {htlc_count} HTLCs pending"
        )?;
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
        if let Some(node_id) = &self.node_id {
            writeln!(output, "Node id       {node_id}")?;
        }
        if let Some(count) = self.free_slot_count {
            writeln!(output, "Key slots     {count} free")?;
        }
        writeln!(
            output,
            "\nVOTER      STATE     ROUND TRIP  LAG (STEPS)   HEIGHT  SECRETS TO COPY"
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
            if state.is_none() {
                notes.push(format!("{name} dials out, so only the node knows its state; it is not counted as healthy"));
            }
        }
        let stale_voters =
            (self.voters.iter()).filter(|voter| voter.is_voting() && voter.is_ledger_stale);
        notes.extend(stale_voters.map(|VoterRow { name, .. }| {
            format!("{name} has a STALE ledger view, and is not counted as healthy; check its bitcoind and its log")
        }));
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
        Some(state) => format!("{state:?}").to_lowercase(),
        None => "unknown".into(),
    };
    writeln!(
        output,
        "{:<10} {state:<9} {:>10} {:>12} {:>8} {:>16}",
        voter.name,
        format_optional(
            voter
                .round_trip_ms
                .map(|time_ms| format!("{time_ms:.1} ms"))
        ),
        format_optional(voter.lag_step_count),
        format_optional(voter.ledger_height),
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
