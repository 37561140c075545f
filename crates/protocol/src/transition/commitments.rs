//! The four operations of an update, and `Shutdown`.

use std::mem;
use std::sync::Arc;

use lnquorum_channel::{MAX_COMMITMENT_NUMBER, MAX_HTLC_COUNT, Side, is_htlc_trimmed};
use lnquorum_crypto::Point;

use super::fees::record_fee_exposure;
use super::opening::require_initial_commitments;
use super::{
    CryptographicCheck, Draft, Effects, LinkCheck, RuleSet, get_channel, refuse_order,
    require_phase,
};
use crate::history::{HistoryEntry, HtlcRecord};
use crate::{
    Backing, Channel, Cluster, HtlcRouting, LiveHtlc, LocalUpdate, Operation, PeerSignatures,
    Phase, PointProposal, RemoteSecret, RemoteUpdate, Rule, Stage, Update, Violation, find_hold,
};

impl Draft<'_> {
    /// `SignRemote(m)`: the peer has revoked m-2.
    pub(super) fn sign_remote(
        &mut self,
        number: u64,
        updates: &[LocalUpdate],
        dropped_htlc_ids: &[u64],
    ) -> Result<(), Violation> {
        // Without a commitment to close with, an unfinished step with HTLCs would stop every rotation.
        Rule::CommitmentOrder.require(
            number == 0
                || self.parent.get_next_local_number() > 0
                || !self.rules.has_format_5_checks(),
            "our commitment 0 in an earlier step",
            format_args!("peer commitment {number}"),
        )?;
        let channel = get_channel(&mut self.state)?;
        check_number(channel, number, channel.history.count, updates.len())?;
        if !updates.is_empty() {
            require_phase(channel, Phase::Ready)?;
        }
        if dropped_htlc_ids.is_empty() {
            Rule::CommitmentOrder.require_equal(
                "peer commitment number",
                number,
                channel.next_remote_number,
            )?;
            channel.next_remote_number += 1;
        } else {
            Rule::CommitmentOrder.require_equal(
                "number after the replaced commitment",
                number + 1,
                channel.next_remote_number,
            )?;
            drop_htlcs(channel, number, dropped_htlc_ids)?;
        }
        channel.revoked_after_signing = false;
        advance_updates(channel, Side::Remote, Stage::Acknowledged, Stage::Returned);
        self.apply_updates(Side::Local, updates, |(offer_id, backing)| {
            HtlcRouting::Offered { offer_id, backing }
        })?;
        let channel = get_channel(&mut self.state)?;
        for live in &mut channel.htlcs {
            if live.is_added(Side::Remote, crate::Generation::Newest) {
                live.first_remote_number.get_or_insert(number);
            }
        }
        match self.rules {
            RuleSet::Current | RuleSet::Format5 | RuleSet::Format4 => {
                record_fee_exposure(channel, self.limits, self.rules)
            }
            RuleSet::Format2 => Ok(()),
        }
    }

    /// `StoreRemoteSecret(m)`: the secret matches the certified point, and K devices signed m+1.
    pub(super) fn store_remote_secret(
        &mut self,
        number: u64,
        secret: &RemoteSecret,
        next_point: Point,
    ) -> Result<(), Violation> {
        // Voters store the secret when they vote, so certified steps must fix its point and its HTLCs.
        let certified_count = self
            .parent
            .channel
            .as_ref()
            .map(|parent| parent.history.count);
        Rule::CommitmentOrder.require(
            certified_count == Some(number),
            "the oldest unrevoked commitment of the parent",
            number,
        )?;
        self.effects.checked_offer = self.state.build_offer_statement();
        let channel = get_channel(&mut self.state)?;
        Rule::CommitmentOrder.require_equal(
            "revoked peer commitment",
            number,
            channel.history.count,
        )?;
        channel
            .get_remote_commitment(number + 1)
            .ok_or_else(|| refuse_order("a signed successor of the revoked commitment", "none"))?;
        Rule::PeerSecret.require(
            channel.remote_points[0].matches_revealed_secret(&secret.0),
            format_args!("the secret of the peer's point {number}"),
            "another value",
        )?;

        let entry = HistoryEntry {
            secret: secret.0,
            htlcs: list_penalty_records(channel, number),
        };
        let previous = channel.history;
        channel.history = previous.append(&entry);
        self.effects.history.push((previous, entry));
        channel.last_remote_secret = *secret;
        channel.remote_points = vec![channel.remote_points[1], next_point];
        if channel
            .replaced_numbers
            .take_if(|(_, highest)| *highest == number)
            .is_some()
        {
            for live in mem::take(&mut channel.replaced_htlcs) {
                finish_htlc(channel, live, &mut self.effects);
            }
        }
        apply_revocation(channel, Side::Remote, &mut self.effects);
        Ok(())
    }

    /// `StoreLocalCommitment(n+1)`: the revocation of n-1 is certified, so only one version is ever held, and
    /// never while the commitment that shares its base nonce can be signed.
    pub(super) fn store_local_commitment(
        &mut self,
        number: u64,
        updates: &[RemoteUpdate],
        signatures: &Arc<PeerSignatures>,
    ) -> Result<(), Violation> {
        Rule::CommitmentOrder.require_equal(
            "held commitment number",
            number,
            self.state.get_next_local_number(),
        )?;
        let channel = get_channel(&mut self.state)?;
        check_number(channel, number, self.parent.revoked_count, updates.len())?;
        if updates
            .iter()
            .any(|update| !matches!(update, Update::Fee { .. }))
        {
            require_phase(channel, Phase::Ready)?;
        }
        Rule::PeerSignature.require_at_most(
            "HTLC signature count",
            signatures.htlc_signatures.len(),
            2 * MAX_HTLC_COUNT,
        )?;
        // The devices sign the funding at any time after this step, so an evicted one can return.
        if let Some(expires_at_s) = channel.setup.push_expires_at_s.filter(|_| number == 0) {
            (self.effects.link_checks).push(LinkCheck::PushExpiry(expires_at_s));
        }
        channel.local_versions.push(signatures.clone());
        advance_updates(channel, Side::Local, Stage::Acknowledged, Stage::Returned);
        self.apply_updates(Side::Remote, updates, |()| HtlcRouting::Incoming(None))?;
        let commitment = self
            .state
            .get_local_commitment(number)
            .ok_or_else(|| refuse_order("non-negative balances", "a negative one"))?;
        self.effects
            .cryptographic_checks
            .push(CryptographicCheck::PeerSignatures(commitment));
        Ok(())
    }

    /// `RevokeLocal(n)`: an earlier, certified step holds n+1, or this one is a merged step. The
    /// voter adds the watermark check.
    pub(super) fn revoke_local(
        &mut self,
        number: u64,
        next_point: &PointProposal,
    ) -> Result<(), Violation> {
        Rule::CommitmentOrder.require_equal(
            "revoked commitment number",
            number,
            self.state.revoked_count,
        )?;
        Rule::CommitmentOrder.require_at_least(
            "commitments held by certified steps",
            self.parent.get_next_local_number() + u64::from(self.is_mergeable),
            number + 2,
        )?;
        Rule::CommitmentPoint.require_equal(
            "number of the next point",
            next_point.point.number,
            number + 2,
        )?;
        let channel = get_channel(&mut self.state)?;
        channel.local_versions.remove(0);
        channel.revoked_after_signing = true;
        apply_revocation(channel, Side::Local, &mut self.effects);

        self.state.revoked_count += 1;
        if number > 0 {
            self.state.earlier_point = Some(self.state.points.remove(0).point);
        }
        self.state.points.push(next_point.point.clone());
        self.effects.revoked_number = Some(number);
        self.effects.is_merged = self.is_mergeable;
        self.effects
            .cryptographic_checks
            .push(CryptographicCheck::Point(next_point.clone()));
        Ok(())
    }

    /// `Shutdown`: both parties have one live commitment, and it has no HTLC.
    pub(super) fn shut_down(&mut self) -> Result<(), Violation> {
        let channel = get_channel(&mut self.state)?;
        if channel.phase == Phase::Opening {
            require_initial_commitments(channel)?;
        } else {
            require_phase(channel, Phase::Ready)?;
        }
        let unsettled_count = channel.list_updates().count() + channel.replaced_htlcs.len();
        Rule::MutualClose.require_equal("HTLCs and fee updates", unsettled_count, 0)?;
        channel.phase = Phase::Shutdown;
        channel.funding_terms = None;
        Ok(())
    }
}

/// A merged step starts with its hold, which a ballot can then validate by itself. It stores no
/// secret for a commitment that it signs, so the peer's new updates stay revocable until a later step.
pub(super) fn is_mergeable(cluster: &Cluster, operations: &[Operation], rules: RuleSet) -> bool {
    let mut from_signing = (operations.iter())
        .skip_while(|operation| !matches!(operation, Operation::SignRemote { .. }));
    let is_allowed = match rules {
        RuleSet::Current => cluster.allows_new_merged_steps(),
        _ => cluster.quorums().allows_merged_steps,
    };
    is_allowed
        && find_hold(operations).is_some()
        && !from_signing.any(|operation| matches!(operation, Operation::StoreRemoteSecret { .. }))
}

/// Commitment 0 comes before `Ready` and has no update. A later one follows the oldest unrevoked one.
fn check_number(
    channel: &Channel,
    number: u64,
    oldest_unrevoked: u64,
    update_count: usize,
) -> Result<(), Violation> {
    // Only a channel that has been ready has the peer's point 1.
    if number == 0 {
        require_phase(channel, Phase::Opening)?;
    } else if channel.remote_points.len() < 2 {
        require_phase(channel, Phase::Ready)?;
    }
    Rule::CommitmentOrder.require_at_most(
        "commitment number",
        number,
        (oldest_unrevoked + 1).min(MAX_COMMITMENT_NUMBER),
    )?;
    Rule::CommitmentOrder.require_at_most(
        "update count",
        update_count,
        if number == 0 { 0 } else { 4 * MAX_HTLC_COUNT },
    )
}

/// Takes newly offered HTLCs out of the peer's commitment `number`, and renumbers the others.
fn drop_htlcs(channel: &mut Channel, number: u64, htlc_ids: &[u64]) -> Result<(), Violation> {
    let mut next_id = channel.next_local_htlc_id
        - channel
            .htlcs
            .iter()
            .filter(|live| live.is_newly_offered())
            .count() as u64;
    let dropped: Vec<_> = channel
        .htlcs
        .extract_if(.., |live| {
            live.is_newly_offered() && htlc_ids.contains(&live.htlc.id)
        })
        .collect();
    Rule::CommitmentOrder.require_equal(
        "newly offered HTLCs among the dropped ones",
        dropped.len(),
        htlc_ids.len(),
    )?;
    channel.replaced_htlcs.extend(dropped);
    Rule::CommitmentOrder.require_at_most(
        "HTLCs of replaced versions",
        channel.replaced_htlcs.len(),
        4 * MAX_HTLC_COUNT,
    )?;
    channel.replaced_numbers = Some((
        channel
            .replaced_numbers
            .map_or(number, |(lowest, _)| lowest),
        number,
    ));
    for live in channel
        .htlcs
        .iter_mut()
        .filter(|live| live.is_newly_offered())
    {
        live.htlc.id = next_id;
        next_id += 1;
    }
    channel.next_local_htlc_id = next_id;
    Ok(())
}

/// Moves the updates of `sender` that are at stage `from` to stage `to`.
fn advance_updates(channel: &mut Channel, sender: Side, from: Stage, to: Stage) {
    let is_funder = channel.parameters().funder == sender;
    let htlc_stages = channel.htlcs.iter_mut().filter_map(|live| {
        if live.htlc.offerer == sender {
            Some(&mut live.stage)
        } else {
            live.removal.as_mut().map(|(_, stage)| stage)
        }
    });
    let fee_stages = channel
        .fee_updates
        .iter_mut()
        .filter(|_| is_funder)
        .map(|(_, stage)| stage);
    htlc_stages
        .chain(fee_stages)
        .filter(|stage| **stage == from)
        .for_each(|stage| *stage = to);
}

/// Applies a `revoke_and_ack` of `revoker`, and folds what is now irrevocable into the balances.
fn apply_revocation(channel: &mut Channel, revoker: Side, effects: &mut Effects) {
    advance_updates(
        channel,
        revoker.opposite(),
        Stage::Proposed,
        Stage::Acknowledged,
    );
    advance_updates(channel, revoker, Stage::Returned, Stage::Committed);
    for (feerate_per_kw, _) in channel
        .fee_updates
        .extract_if(.., |(_, stage)| *stage == Stage::Committed)
    {
        channel.feerate_per_kw = feerate_per_kw;
    }
    let removed: Vec<_> = channel
        .htlcs
        .extract_if(.., |live| {
            matches!(live.removal, Some((_, Stage::Committed)))
        })
        .collect();
    for live in removed {
        if live.is_fulfilled() {
            match live.htlc.offerer {
                Side::Local => channel.local_balance_msat -= live.htlc.amount_msat,
                Side::Remote => channel.local_balance_msat += live.htlc.amount_msat,
            }
        }
        if channel.replaced_numbers.is_some() {
            channel.replaced_htlcs.push(live);
        } else {
            finish_htlc(channel, live, effects);
        }
    }
}

/// Records that no live commitment has `live`, which releases the circuit of an unpaid HTLC.
fn finish_htlc(channel: &mut Channel, live: LiveHtlc, effects: &mut Effects) {
    if let Some((offer_id, Backing::Forward(_) | Backing::Payment)) = live.get_backing()
        && !live.is_fulfilled()
    {
        channel.offer_ids.released.push(offer_id);
    }
    effects.finished_htlcs.push(live);
}

/// Lists the HTLC outputs that first appear in any version of the peer's commitment `number`.
fn list_penalty_records(channel: &Channel, number: u64) -> Vec<HtlcRecord> {
    let dust_limit_sat = channel.parameters().remote_config.dust_limit_sat;
    let htlcs = channel.htlcs.iter().chain(&channel.replaced_htlcs);
    let mut records: Vec<_> = htlcs
        .filter(|live| {
            live.first_remote_number == Some(number)
                && !is_htlc_trimmed(live.htlc.amount_msat, dust_limit_sat)
        })
        .map(|LiveHtlc { htlc, .. }| HtlcRecord {
            offered_by_us: htlc.offerer == Side::Local,
            amount_sat: htlc.amount_msat / 1000,
            payment_hash: htlc.payment_hash,
            cltv_expiry: htlc.cltv_expiry,
        })
        .collect();
    // Voters store the entry when they vote, so every valid step must give the same one.
    records.sort_by_key(|record| {
        (
            record.payment_hash,
            record.offered_by_us,
            record.amount_sat,
            record.cltv_expiry,
        )
    });
    records
}
