//! The outputs of a closed channel that are ours or may become ours: a pure function of the closing
//! transaction, the ledger view and the known preimages.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxOut, Witness};
use lnquorum_channel::{
    ANCHOR_SAT, Claim, Htlc, OutputKind, Side, compute_payment_hash, extract_preimage,
};
use lnquorum_ledger::{ConfirmedSpend, FinalView, LedgerView};
use lnquorum_protocol::spend::ClaimInput;
use lnquorum_protocol::{Channel, Limits};

use crate::OnChainError;
use crate::budgets::HtlcKey;
use crate::closing::{Closing, ClosingKind};
use crate::preimages::IncomingPreimages;
use crate::record::{ChannelRecord, OfferedHtlc, OutputTerms, get_protected_msat};
use crate::spend_events::{ScannedSpend, SpendType};

/// In each channel format, an input of an HTLC transaction has at least this many witness elements,
/// and the spend of a balance has fewer.
const MIN_HTLC_WITNESS_LENGTH: usize = 4;

/// Claims of one class can share a transaction, and the peer can conflict with only some classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ClaimClass {
    /// The peer's delayed outputs on a revoked commitment or its second-level transactions.
    DelayedPenalty,
    /// Outputs that the peer can spend at any time.
    Contested,
    /// Our HTLC transactions with this lock time, which the peer's signatures fix.
    SecondLevel(u32),
    /// Outputs that only we can spend.
    Uncontested,
}

/// An output that the next block can spend.
#[derive(Clone, Debug)]
pub(super) struct Claimable {
    pub input: ClaimInput,
    pub class: ClaimClass,
    /// The height from which a delay can lose the output.
    pub deadline: Option<u32>,
    /// For an HTLC of our commitment, the amount of the forward that it is or backs; else 0.
    pub forward_sat: u64,
    /// For an HTLC of our commitment, what its budget belongs to.
    pub htlc_key: Option<HtlcKey>,
}

impl Claimable {
    /// Returns a rank that only outputs within a factor of 4 share, or those of 65,536 sat or more,
    /// whose cap buys at least 180 sat/vB. An output that only we can spend can wait, and has none.
    pub fn compute_magnitude(&self) -> Option<u32> {
        (self.class != ClaimClass::Uncontested)
            .then(|| self.input.value_sat.clamp(1, 1 << 16).ilog(4))
    }

    /// Tells whether a timelock keeps the peer from spending the output in the block after `height`.
    pub fn is_locked_for_peer(&self, height: u32) -> bool {
        let is_offered = matches!(
            self.input.claim,
            Claim::HtlcTimeout { .. }
                | Claim::RemoteHtlcTimeout { .. }
                | Claim::RevokedHtlc {
                    offerer: Side::Local,
                    ..
                }
        );
        !is_offered && self.deadline.is_some_and(|deadline| height < deadline)
    }
}

/// The state of a closed channel's outputs.
#[derive(Debug, Default)]
pub(super) struct Outputs {
    pub claimable: Vec<Claimable>,
    pub spends: Vec<ScannedSpend>,
    /// The total of the outputs that wait for a timelock or a preimage.
    pub waiting_sat: u64,
    /// The part of `waiting_sat` that waits for a preimage.
    pub locked_by_preimage_sat: u64,
    /// The depth of the newest transaction that spends the funding output or one of the outputs.
    pub min_spend_depth: u32,
    /// The preimages that spends of offered HTLCs revealed, by payment hash.
    pub revealed_preimages: BTreeMap<[u8; 32], [u8; 32]>,
    /// The hash, the sat and the expiry of each offered HTLC whose output is not spent at depth.
    unsettled_offers: BTreeSet<([u8; 32], u64, u32)>,
    /// The terms of each offered HTLC's output, and whether a block spends it with the preimage.
    offered_outputs: Vec<(OutputTerms, bool)>,
    /// The outputs of a settled breach whose point is unknown.
    unidentified_outputs: Vec<UnidentifiedOutput>,
    /// The payment hash of each offered HTLC that no block spends.
    pub unspent_offered_htlcs: BTreeMap<OutPoint, [u8; 32]>,
}

#[derive(Debug)]
struct UnidentifiedOutput {
    value_sat: u64,
    /// The hash of the preimage in the output's spend.
    claimed_hash: Option<[u8; 32]>,
    /// The witness of that spend, if it has a preimage.
    claim_witness: Option<Witness>,
}

impl Outputs {
    /// Reads the spends and the preimages of a `breach` that is settled in `view`, without its secret.
    pub fn from_settled_breach(breach: &Closing, view: &FinalView) -> Self {
        let scan_spend = |outpoint, output: &TxOut, expected_type| {
            Some(ScannedSpend {
                outpoint,
                value_sat: output.value.to_sat(),
                transaction: view.get_spend(outpoint)?,
                expected_type,
            })
        };
        let mut outputs = Self::default();
        for ((vout, kind), output) in (0..)
            .zip(&breach.output_kinds)
            .zip(&breach.transaction.output)
        {
            let outpoint = OutPoint::new(breach.txid, vout);
            let expected_type = match kind {
                OutputKind::ToRemote => SpendType::Sweep,
                _ => SpendType::Penalty,
            };
            let spend = scan_spend(outpoint, output, expected_type);
            let claimed_hash = (spend.iter())
                .flat_map(|spend| list_possible_preimages(outpoint, &spend.transaction))
                .map(|preimage| compute_payment_hash(&preimage))
                .next();
            let value_sat = output.value.to_sat();
            match kind {
                OutputKind::Htlc(htlc) if htlc.offerer == Side::Local => {
                    let terms = (htlc.payment_hash, value_sat, htlc.cltv_expiry);
                    let is_claimed = claimed_hash == Some(htlc.payment_hash);
                    outputs.offered_outputs.push((terms, is_claimed));
                }
                // With a known point, the output is of no HTLC that the record has.
                OutputKind::Unknown if claimed_hash.is_some() || breach.get_point().is_none() => {
                    let claim_witness = (spend.iter().flat_map(|spend| &spend.transaction.input))
                        .find(|input| claimed_hash.is_some() && input.previous_output == outpoint)
                        .map(|input| input.witness.clone());
                    outputs.unidentified_outputs.push(UnidentifiedOutput {
                        value_sat,
                        claimed_hash,
                        claim_witness,
                    });
                }
                _ => {}
            }
            let Some(spend) = spend else {
                continue;
            };
            let spender = spend.transaction.clone();
            outputs.add_possible_preimages(outpoint, &spender);
            if spend.value_sat <= ANCHOR_SAT {
                continue;
            }
            outputs.spends.push(spend);
            // `SIGHASH_SINGLE` puts the second-level output at the index of its input.
            let mut pairs = (0..).zip(spender.input.iter().zip(&spender.output));
            if let Some((vout, (input, output))) =
                pairs.find(|(_, (input, _))| input.previous_output == outpoint)
                && input.witness.len() >= MIN_HTLC_WITNESS_LENGTH
                && output.script_pubkey != *view.wallet_script
            {
                let outpoint = OutPoint::new(spender.compute_txid(), vout);
                (outputs.spends).extend(scan_spend(outpoint, output, SpendType::Penalty));
            }
        }
        outputs
    }

    /// Tells whether `offered` has no output, or only outputs that are spent at depth.
    pub fn is_settled(&self, offered: &OfferedHtlc) -> bool {
        !self.unsettled_offers.contains(&offered.get_output_terms())
    }

    /// Tells whether the peer has not got `offered`, although another HTLC of `record` may have revealed
    /// its preimage. Of the HTLCs with equal outputs, fulfilled ones and then low offer ids count as claimed.
    pub fn is_unclaimed(&self, record: &ChannelRecord, offered: &OfferedHtlc) -> bool {
        let (payment_hash, terms) = (&offered.payment_hash, offered.get_output_terms());
        let inferred_outputs = self.infer_offered_outputs(record, payment_hash);
        let outputs = (self.offered_outputs.iter().chain(&inferred_outputs))
            .filter(|(terms, _)| terms.0 == *payment_hash);
        let equal_outputs = outputs.clone().filter(|(other, _)| *other == terms);
        let claimed_count = equal_outputs
            .clone()
            .filter(|(_, is_claimed)| *is_claimed)
            .count();
        match (equal_outputs.count(), outputs.count()) {
            _ if record.is_offer_id_fulfilled(offered.offer_id) => false,
            // The claimed output is unidentified, so it may be that of `offered`.
            (0, 0) if self.revealed_preimages.contains_key(payment_hash) => false,
            // A pending step can have moved its amount to the peer's balance.
            (0, _) => record.has_pending_fulfillment(offered.offer_id) == Some(false),
            // This includes a claim in the mempool.
            (_, 1) => !self.revealed_preimages.contains_key(payment_hash),
            (equal_count, _) => {
                let preceding_offer_ids = (record.list_offered_htlcs())
                    .filter(|other| {
                        other.get_output_terms() == terms && other.offer_id != offered.offer_id
                    })
                    .filter(|other| other.is_fulfilled || other.offer_id < offered.offer_id)
                    .map(|other| other.offer_id);
                claimed_count < equal_count
                    && claimed_count <= BTreeSet::from_iter(preceding_offer_ids).len()
            }
        }
    }

    /// Tells whether the close lacks `offered`, and the records do not show whether it was fulfilled or failed.
    pub fn is_outcome_unknown(&self, record: &ChannelRecord, offered: &OfferedHtlc) -> bool {
        let terms = offered.get_output_terms();
        record.has_pending_fulfillment(offered.offer_id).is_none()
            && self
                .offered_outputs
                .iter()
                .all(|(other, _)| *other != terms)
    }

    /// Matches the unidentified outputs to the offered HTLCs with `payment_hash` by amount, and a claimed
    /// one also by expiry. The claimed outputs go to fulfilled HTLCs and then to low offer ids.
    fn infer_offered_outputs(
        &self,
        record: &ChannelRecord,
        payment_hash: &[u8; 32],
    ) -> Vec<(OutputTerms, bool)> {
        if self.unidentified_outputs.is_empty() {
            return Vec::new();
        }
        let offers = (record.list_offered_htlcs())
            .filter(|offered| offered.payment_hash == *payment_hash)
            .map(|offered| {
                let order = (
                    !record.is_offer_id_fulfilled(offered.offer_id),
                    offered.offer_id,
                );
                (order, offered.get_output_terms())
            });
        let mut unmatched = BTreeMap::from_iter(offers);
        let mut inferred = Vec::new();
        for claimed_hash in [Some(*payment_hash), None] {
            for output in (self.unidentified_outputs.iter())
                .filter(|output| output.claimed_hash == claimed_hash)
            {
                let value_sat = output.value_sat;
                let is_match = |terms: &OutputTerms| {
                    terms.1 == value_sat
                        && (output.claim_witness.iter().zip(&record.state.channel)).all(
                            |(witness, channel)| {
                                channel.setup.context.admits_expiry(witness, terms.2)
                            },
                        )
                };
                let matched = (unmatched.extract_if(.., |_, terms| is_match(terms))).next();
                // The peer can claim an HTLC and then fail it, which removes it from the record.
                let terms = (matched.map(|(_, terms)| terms))
                    .or(claimed_hash.map(|hash| (hash, value_sat, 0)));
                inferred.extend(terms.map(|terms| (terms, claimed_hash.is_some())));
            }
        }
        inferred
    }

    /// Reads the spend of an `outpoint` that no record explains. It may be an HTLC that the peer has
    /// claimed and then failed, so any 32-byte witness element may be a preimage.
    fn add_possible_preimages(&mut self, outpoint: OutPoint, spender: &Transaction) {
        let preimages = list_possible_preimages(outpoint, spender);
        (self.revealed_preimages)
            .extend(preimages.map(|preimage| (compute_payment_hash(&preimage), preimage)));
    }
}

/// Returns the 32-byte witness elements with which `spender` spends `outpoint`.
fn list_possible_preimages(
    outpoint: OutPoint,
    spender: &Transaction,
) -> impl Iterator<Item = [u8; 32]> {
    (spender.input.iter())
        .filter(move |input| input.previous_output == outpoint)
        .flat_map(|input| &input.witness)
        .filter_map(|element| <[u8; 32]>::try_from(element).ok())
}

/// The inputs of [`Self::scan_outputs`].
pub(super) struct OutputScan<'a> {
    pub channel: &'a Channel,
    pub closing: &'a Closing,
    pub closing_depth: u32,
    pub ledger: &'a dyn LedgerView,
    pub height: u32,
    pub limits: &'a Limits,
    pub preimages: &'a IncomingPreimages,
}

/// How one unspent output is claimed.
struct Action {
    claim: Claim,
    class: ClaimClass,
    min_depth: u32,
    min_height: u32,
    deadline: Option<u32>,
    forward_sat: u64,
    htlc_key: Option<HtlcKey>,
}

impl Action {
    fn new(claim: Claim, class: ClaimClass) -> Self {
        Self {
            claim,
            class,
            min_depth: 1,
            min_height: 0,
            deadline: None,
            forward_sat: 0,
            htlc_key: None,
        }
    }
}

impl OutputScan<'_> {
    pub fn scan_outputs(&self) -> Result<Outputs, OnChainError> {
        let mut outputs = Outputs {
            min_spend_depth: self.closing_depth,
            ..Outputs::default()
        };
        let mut second_level = SecondLevelScan::default();
        let mut htlc_index = 0;
        for ((vout, kind), output) in (0..)
            .zip(&self.closing.output_kinds)
            .zip(&self.closing.transaction.output)
        {
            let outpoint = OutPoint::new(self.closing.txid, vout);
            let action = match (kind, &self.closing.kind) {
                (OutputKind::ToLocal, ClosingKind::Local(_)) => {
                    Some(self.plan_delayed_sweep(Claim::ToLocal))
                }
                (OutputKind::ToLocal, ClosingKind::Remote { .. })
                    if self.is_local_delayed_output(vout)? =>
                {
                    Some(self.plan_delayed_sweep(Claim::ToLocal))
                }
                (OutputKind::ToLocal, ClosingKind::Revoked { .. }) => {
                    Some(self.plan_delayed_penalty(Claim::RevokedToLocal, self.closing_depth))
                }
                (
                    OutputKind::ToRemote,
                    ClosingKind::Remote { .. } | ClosingKind::Revoked { .. },
                ) => Some(Action::new(Claim::ToRemote, ClaimClass::Uncontested)),
                // The peer has copied our payment basepoint, which an earlier format allowed.
                (OutputKind::ToRemote, ClosingKind::Local(_))
                    if output.script_pubkey
                        == self
                            .channel
                            .setup
                            .context
                            .build_to_remote_script(Side::Remote) =>
                {
                    Some(Action::new(Claim::ToRemote, ClaimClass::Uncontested))
                }
                (OutputKind::Htlc(htlc), _) => {
                    htlc_index += 1;
                    self.plan_htlc(htlc, htlc_index - 1)
                }
                (OutputKind::Unknown, _) => {
                    if let Some(spend) = self.ledger.get_spend(&outpoint).into_found() {
                        outputs.add_possible_preimages(outpoint, &spend.transaction);
                        self.visit_htlc_spend(
                            &mut outputs,
                            &mut second_level,
                            None,
                            outpoint,
                            &spend,
                        )?;
                    }
                    continue;
                }
                // An anchor is worth little more than its fee, and anyone can spend it after 16 blocks.
                _ => continue,
            };
            let spend = self.visit_output(
                &mut outputs,
                outpoint,
                output.value.to_sat(),
                self.closing_depth,
                action,
            );
            if let OutputKind::Htlc(htlc) = kind {
                if htlc.offerer == Side::Local {
                    let terms = (htlc.payment_hash, output.value.to_sat(), htlc.cltv_expiry);
                    if (spend.as_ref())
                        .is_none_or(|spend| spend.depth < self.limits.confirmation_depth)
                    {
                        outputs.unsettled_offers.insert(terms);
                    }
                    let is_claimed = (spend.iter().flat_map(|spend| &spend.transaction.input))
                        .filter(|input| input.previous_output == outpoint)
                        .any(|input| {
                            extract_preimage(&input.witness, &htlc.payment_hash).is_some()
                        });
                    outputs.offered_outputs.push((terms, is_claimed));
                }
                if let Some(spend) = spend {
                    self.visit_htlc_spend(
                        &mut outputs,
                        &mut second_level,
                        Some(htlc),
                        outpoint,
                        &spend,
                    )?;
                } else if htlc.offerer == Side::Local {
                    outputs
                        .unspent_offered_htlcs
                        .insert(outpoint, htlc.payment_hash);
                }
            }
        }
        Ok(outputs)
    }

    /// Tells whether output `vout` of the peer's commitment pays our delayed key, because the peer
    /// has copied our basepoints, which an earlier format allowed.
    fn is_local_delayed_output(&self, vout: u32) -> Result<bool, OnChainError> {
        if self.channel.check_distinct_keys().is_ok() {
            return Ok(false);
        }
        let (context, point) = (&self.channel.setup.context, self.closing.get_point());
        let kinds = context.classify_outputs(&self.closing.transaction, Side::Local, point, &[])?;
        Ok(kinds[vout as usize] == OutputKind::ToLocal)
    }

    /// Records one output as claimable or waiting, or returns its spend.
    fn visit_output(
        &self,
        outputs: &mut Outputs,
        outpoint: OutPoint,
        value_sat: u64,
        depth: u32,
        action: Option<Action>,
    ) -> Option<ConfirmedSpend> {
        if let Some(spend) = self.ledger.get_spend(&outpoint).into_found() {
            outputs.min_spend_depth = outputs.min_spend_depth.min(spend.depth);
            let is_revoked = matches!(self.closing.kind, ClosingKind::Revoked { .. })
                && !action.is_some_and(|action| matches!(action.claim, Claim::ToRemote));
            outputs.spends.push(ScannedSpend {
                outpoint,
                value_sat,
                transaction: spend.transaction.clone(),
                expected_type: match is_revoked {
                    true => SpendType::Penalty,
                    false => SpendType::Sweep,
                },
            });
            return Some(spend);
        }
        if action.is_none() {
            outputs.locked_by_preimage_sat += value_sat;
        }
        match action.filter(|action| depth >= action.min_depth && self.height >= action.min_height)
        {
            Some(Action {
                claim,
                class,
                deadline,
                forward_sat,
                htlc_key,
                ..
            }) => outputs.claimable.push(Claimable {
                input: ClaimInput {
                    outpoint,
                    value_sat,
                    claim,
                },
                class,
                deadline,
                forward_sat,
                htlc_key,
            }),
            None => outputs.waiting_sat += value_sat,
        }
        None
    }

    /// Extracts the preimage from the spend of an HTLC, and visits its second-level output.
    /// `htlc` is `None` if no record explains the output: the claim at the second level needs none.
    fn visit_htlc_spend(
        &self,
        outputs: &mut Outputs,
        scan: &mut SecondLevelScan,
        htlc: Option<&Htlc>,
        outpoint: OutPoint,
        spend: &ConfirmedSpend,
    ) -> Result<(), OnChainError> {
        let transaction = &spend.transaction;
        let Some(index) = transaction
            .input
            .iter()
            .position(|input| input.previous_output == outpoint)
        else {
            return Ok(());
        };
        if let Some(htlc) = htlc.filter(|htlc| htlc.offerer == Side::Local)
            && let Some(preimage) =
                extract_preimage(&transaction.input[index].witness, &htlc.payment_hash)
        {
            outputs
                .revealed_preimages
                .insert(htlc.payment_hash, preimage);
        }
        let (owner, point, action) = match &self.closing.kind {
            ClosingKind::Local(local) => (
                Side::Local,
                local.content.per_commitment_point,
                self.plan_delayed_sweep(Claim::SecondLevel),
            ),
            ClosingKind::Revoked { point, .. } => (
                Side::Remote,
                *point,
                self.plan_delayed_penalty(Claim::RevokedSecondLevel, spend.depth),
            ),
            _ => return Ok(()),
        };
        if scan.script.is_none() {
            scan.script = Some(
                self.channel
                    .setup
                    .context
                    .build_second_level_script(owner, &point)?,
            );
        }
        // `SIGHASH_SINGLE` puts the second-level output at the index of its input.
        if let Some(output) = transaction
            .output
            .get(index)
            .filter(|output| scan.script.as_ref() == Some(&output.script_pubkey))
        {
            let txid = *scan
                .txids
                .entry(transaction.input[0].previous_output)
                .or_insert_with(|| transaction.compute_txid());
            self.visit_output(
                outputs,
                OutPoint::new(txid, index as u32),
                output.value.to_sat(),
                spend.depth,
                Some(action),
            );
        }
        Ok(())
    }

    fn plan_delayed_sweep(&self, claim: Claim) -> Action {
        Action {
            min_depth: self
                .channel
                .parameters()
                .get_contest_delay(Side::Local)
                .into(),
            ..Action::new(claim, ClaimClass::Uncontested)
        }
    }

    fn plan_delayed_penalty(&self, claim: Claim, depth: u32) -> Action {
        let delay = u32::from(self.channel.parameters().get_contest_delay(Side::Remote));
        Action {
            deadline: Some((self.height + delay).saturating_sub(depth)),
            ..Action::new(claim, ClaimClass::DelayedPenalty)
        }
    }

    /// Returns the preimage for the output of the incoming `htlc`. On the peer's commitment, HTLCs
    /// with one hash and amount have identical outputs, ordered by expiry. Each accepted one that is
    /// matched to no output takes the last free one, which the peer can time out no earlier.
    fn find_preimage(&self, htlc: &Htlc) -> Option<[u8; 32]> {
        let own_preimage = self.preimages.find_preimage(htlc);
        if own_preimage.is_some() || matches!(self.closing.kind, ClosingKind::Local(_)) {
            return own_preimage;
        }
        let get_terms = |htlc: &Htlc| (htlc.offerer, htlc.amount_msat / 1000, htlc.payment_hash);
        let matched = Vec::from_iter(self.closing.output_kinds.iter().filter_map(
            |kind| match kind {
                OutputKind::Htlc(other) if get_terms(other) == get_terms(htlc) => Some(other),
                _ => None,
            },
        ));
        let unmatched_preimages = (self.channel.htlcs.iter().map(|live| &live.htlc))
            .filter(|other| get_terms(other) == get_terms(htlc) && !matched.contains(other))
            .filter_map(|other| self.preimages.find_preimage(other));
        (matched.iter().rev())
            .filter(|other| self.preimages.find_preimage(other).is_none())
            .zip(unmatched_preimages)
            .find_map(|(&other, preimage)| (other == htlc).then_some(preimage))
    }

    /// Tells whether the state lists an unfulfilled HTLC of ours with the output of `htlc`.
    fn is_pending_offer(&self, htlc: &Htlc) -> bool {
        let get_terms = |htlc: &Htlc| {
            (
                htlc.offerer,
                htlc.amount_msat / 1000,
                htlc.payment_hash,
                htlc.cltv_expiry,
            )
        };
        htlc.offerer == Side::Local
            && (self
                .channel
                .htlcs
                .iter()
                .chain(&self.channel.replaced_htlcs))
            .any(|live| get_terms(&live.htlc) == get_terms(htlc) && !live.is_fulfilled())
    }

    /// Returns `None` for an incoming HTLC that is not claimed. `htlc_index` counts the
    /// commitment's HTLC outputs.
    fn plan_htlc(&self, htlc: &Htlc, htlc_index: usize) -> Option<Action> {
        let Htlc {
            payment_hash,
            cltv_expiry,
            ..
        } = *htlc;
        let remote_signature = match &self.closing.kind {
            // The peer can spend this output only with an HTLC transaction, whose output a penalty
            // takes within the contest delay. But a pending offer fails only once it is spent.
            ClosingKind::Revoked { .. } => {
                return Some(Action {
                    deadline: (self.is_pending_offer(htlc))
                        .then(|| compute_timeout_deadline(cltv_expiry, self.limits)),
                    ..Action::new(Claim::from_revoked_htlc(htlc), ClaimClass::Contested)
                });
            }
            ClosingKind::Local(local) => Some(local.signatures.htlc_signatures.get(htlc_index)?.0),
            _ => None,
        };
        let live = remote_signature.and_then(|_| self.channel.find_htlc(htlc.offerer, htlc.id));
        let htlc_key = live.map(HtlcKey::from_htlc);
        let forward_sat = live.map_or(0, |live| get_protected_msat(live, self.preimages) / 1000);
        Some(if htlc.offerer == Side::Local {
            let action = match remote_signature {
                Some(remote_signature) => Action::new(
                    Claim::HtlcTimeout {
                        payment_hash,
                        cltv_expiry,
                        remote_signature,
                    },
                    ClaimClass::SecondLevel(cltv_expiry),
                ),
                None => Action::new(
                    Claim::RemoteHtlcTimeout {
                        payment_hash,
                        cltv_expiry,
                    },
                    ClaimClass::Contested,
                ),
            };
            Action {
                min_height: cltv_expiry,
                deadline: Some(compute_timeout_deadline(cltv_expiry, self.limits)),
                forward_sat,
                htlc_key,
                ..action
            }
        } else {
            let preimage = self.find_preimage(htlc)?;
            let action = match remote_signature {
                Some(remote_signature) => Action::new(
                    Claim::HtlcSuccess {
                        preimage,
                        cltv_expiry,
                        remote_signature,
                    },
                    ClaimClass::SecondLevel(0),
                ),
                None => Action::new(
                    Claim::RemoteHtlcPreimage { preimage },
                    ClaimClass::Contested,
                ),
            };
            Action {
                deadline: Some(cltv_expiry),
                forward_sat,
                htlc_key,
                ..action
            }
        })
    }
}

/// Values that all HTLC spends of one commitment share.
#[derive(Default)]
struct SecondLevelScan {
    script: Option<ScriptBuf>,
    /// The id of each spending transaction, by its first input.
    txids: BTreeMap<OutPoint, bitcoin::Txid>,
}

/// Returns the height by which the timeout of an offered HTLC should confirm. The other half of the
/// expiry gap is left for settling the incoming HTLC.
pub(super) fn compute_timeout_deadline(cltv_expiry: u32, limits: &Limits) -> u32 {
    cltv_expiry.saturating_add(limits.min_expiry_gap_blocks / 2)
}
