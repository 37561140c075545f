//! The stages of a received payment, and the one way in which its preimage is first disclosed.
//!
//! Until [`Client::disclose_receipt`], the preimage leaves a coordinator only encrypted to others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::OutPoint;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use lnquorum_channel::{Htlc, Side, compute_payment_hash};
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::ClaimInput;
use lnquorum_protocol::{
    EncryptedReceipt, HtlcPreimage, ISOLATED_REFUSAL_EXPIRY, MAX_RECEIPT_SOURCE_COUNT,
    MIN_CLAIM_BLOCKS, Operation, PreimageHeights, Receipt, ReceiptDeadlines, ReceiptHeader,
    ReceiptStage, Request, Response, Rule, Slot, Source, Update,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::Client;
use crate::error::{ClientError, Result};
use crate::links::exchange::QuorumRead;
use crate::preimage_tally::PreimageTally;
use crate::preimages::{MAX_CONCURRENT_READ_COUNT, has_incoming_htlcs, list_revealed_preimages};
use crate::receipt_verdict::{PartStatus, ReceiptEvidence, ReceiptVerdict, RecordStatus};

/// Whether the preimage of a receipt may be disclosed for the first time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiptStatus {
    /// Every part is live, and the time suffices to claim it.
    Claimable,
    /// The height is unknown, or another process may be finishing a disclosure.
    Undetermined,
    /// A part has ended or is about to expire.
    Unclaimable,
}

/// Whether a gateway has accepted an HTLC as a part of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PartDecision {
    /// It was refused while its payment had no other part, so it can still be accepted.
    IsolatedRefusal,
    /// A preimage for another part with its hash is recorded for it too.
    Accepted,
    /// Its payment was refused, so it must fail.
    Refused,
}

/// What the voters have recorded about a part.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartRecord {
    /// The latest decision.
    pub decision: Option<PartDecision>,
    /// The parts that its refusal names. Their own records may still be acceptances.
    pub refused_siblings: BTreeSet<Source>,
}

/// The `min_expiry` of a refused part's record, which thus sorts after its acceptance.
const REFUSED_PART_EXPIRY: u32 = u32::MAX;

/// Authenticated receipts, by their headers.
pub type ReportedReceipts = BTreeMap<ReceiptHeader, Receipt>;

/// The receipts that the voters report for one slot.
#[derive(Default)]
struct ReceiptReports {
    receipts: BTreeSet<Arc<EncryptedReceipt>>,
    /// The reporters of each header. Keys have no epoch, because a later process writes a receipt again.
    reporters: BTreeMap<ReceiptHeader, VoterSet>,
}

impl ReceiptReports {
    /// Returns the number of voters that report the payment of `header`, at any stage.
    fn count_reporters(&self, header: &ReceiptHeader) -> usize {
        self.count_matching_reporters(|other| {
            other.payment_hash == header.payment_hash
                && other.sources == header.sources
                && !other.is_isolated_refusal()
        })
    }

    /// Returns the number of voters that report any header for which `is_match` holds.
    fn count_matching_reporters(&self, is_match: impl Fn(&ReceiptHeader) -> bool) -> usize {
        let matches = self.reporters.iter().filter(|(header, _)| is_match(header));
        (matches
            .flat_map(|(_, voters)| voters.iter())
            .collect::<VoterSet>())
        .len()
    }
}

fn remove_epoch(header: &ReceiptHeader) -> ReceiptHeader {
    ReceiptHeader {
        epoch: None,
        ..header.clone()
    }
}

/// Returns the height of the confirmed spend of the funding `outpoint`.
fn find_close_height(outpoint: &OutPoint, ledger: &dyn LedgerView) -> Option<u32> {
    loop {
        let (height, spend) = (ledger.get_height()?, ledger.get_spend(outpoint)?);
        // A block between the two calls changes `spend.depth`.
        if ledger.get_height() == Some(height) {
            return Some((height + 1).saturating_sub(spend.depth));
        }
    }
}

impl Client {
    /// Stores `receipt` at `stage` on an update quorum. Call it with [`ReceiptStage::Accepted`] once
    /// [`Self::accept_payment_part`] has passed for all sources, and then with
    /// [`ReceiptStage::Released`]. From the first call on, fail no source unless the receipt is
    /// [`ReceiptStatus::Unclaimable`] and not [disclosed](Self::is_receipt_disclosed).
    pub async fn record_receipt(&self, receipt: &Receipt, stage: ReceiptStage) -> Result<()> {
        // A disclosed receipt has no deadlines, and can have finished sources.
        let min_expiry = match stage {
            ReceiptStage::Disclosed => Some(0),
            _ => self.find_min_expiry(&receipt.sources),
        };
        let min_expiry = min_expiry.ok_or_else(|| {
            let violation = Rule::HtlcPreimage.build_violation("live sources", "an ended one");
            ClientError::Rejected(violation.into())
        })?;
        let header = ReceiptHeader {
            stage,
            epoch: self.get_proposal_epoch().ok().map(|claim| claim.epoch),
            payment_hash: compute_payment_hash(&receipt.preimage),
            sources: receipt.sources.clone(),
            min_expiry,
        };
        (self.write_receipt(header, &receipt.preimage, self.list_live_slots(receipt))).await
    }

    /// Stores on an update quorum the `decision` on `source`, with `htlc`, as a part of a payment whose
    /// preimage this process lacks. The record is an accepted receipt that encrypts the hash instead.
    /// A refusal also names `refused_siblings`, as far as they fit, so that one write ends a payment.
    pub async fn record_payment_part(
        &self,
        source: Source,
        htlc: &Htlc,
        decision: PartDecision,
        refused_siblings: &[Source],
    ) -> Result<()> {
        // With `source` first, the record sorts after the acceptance of `source`.
        let sources =
            (std::iter::once(&source).chain(refused_siblings)).take(MAX_RECEIPT_SOURCE_COUNT);
        let header = ReceiptHeader {
            stage: ReceiptStage::Accepted,
            epoch: self.get_proposal_epoch().ok().map(|claim| claim.epoch),
            payment_hash: htlc.payment_hash,
            sources: sources.copied().collect(),
            min_expiry: match decision {
                PartDecision::IsolatedRefusal => ISOLATED_REFUSAL_EXPIRY,
                PartDecision::Accepted => htlc.cltv_expiry,
                PartDecision::Refused => REFUSED_PART_EXPIRY,
            },
        };
        (self.write_receipt(header, &htlc.payment_hash, [source.slot].into())).await
    }

    /// Returns the latest [decision](Self::record_payment_part) on `source`, from a close quorum. A
    /// source of a receipt is accepted.
    pub async fn read_payment_part(&self, source: Source) -> Result<PartRecord> {
        let voter_count = self.cluster().quorums().close;
        let reports = (self.read_encrypted_receipts(source.slot, voter_count)).await?;
        let has_refusal_reporters = |part: &Source| {
            let is_refusal = |header: &ReceiptHeader| {
                header.min_expiry == REFUSED_PART_EXPIRY && header.sources.contains(part)
            };
            reports.count_matching_reporters(is_refusal) >= self.get_signer_count()
        };
        let (mut decisions, mut refused_siblings) = (Vec::new(), BTreeSet::new());
        for encrypted in
            (reports.receipts.iter()).filter(|item| item.header.sources.contains(&source))
        {
            let header = &encrypted.header;
            // Only a ciphertext authenticates an epoch.
            let is_authentic = self.decrypt_secret(encrypted).is_some();
            let (decision, has_reporters) = if header.is_isolated_refusal() {
                let reporter_count = reports.reporters[&remove_epoch(header)].len();
                (
                    PartDecision::IsolatedRefusal,
                    reporter_count >= self.get_signer_count(),
                )
            } else if header.min_expiry == REFUSED_PART_EXPIRY {
                refused_siblings.extend((header.sources.iter()).filter(|&part| {
                    *part != source && (is_authentic || has_refusal_reporters(part))
                }));
                (PartDecision::Refused, has_refusal_reporters(&source))
            } else {
                let reporter_count = reports.count_reporters(header);
                (
                    PartDecision::Accepted,
                    reporter_count >= self.get_signer_count(),
                )
            };
            if is_authentic || has_reporters {
                let epoch = header.epoch.filter(|_| is_authentic);
                decisions.push((!header.is_isolated_refusal(), epoch, decision));
            }
        }
        let decision = decisions.into_iter().max().map(|(.., decision)| decision);
        // A later receipt replaces the refusal of all its parts.
        refused_siblings.retain(|_| decision == Some(PartDecision::Refused));
        Ok(PartRecord {
            decision,
            refused_siblings,
        })
    }

    /// Returns the receipts of replaced node keys that K voters of an update quorum report for `slot`.
    /// A watchtower can still disclose them, so fail no source before [`Self::get_header_status`] allows it.
    pub async fn read_undecryptable_receipts(&self, slot: Slot) -> Result<BTreeSet<ReceiptHeader>> {
        let reports = (self.read_encrypted_receipts(slot, self.cluster().quorums().update)).await?;
        let undecryptable = reports.receipts.iter().filter(|encrypted| {
            self.decrypt_secret(encrypted).is_none()
                && reports.count_reporters(&encrypted.header) >= self.get_signer_count()
        });
        Ok((undecryptable.map(|encrypted| encrypted.header.clone())).collect())
    }

    async fn write_receipt(
        &self,
        header: ReceiptHeader,
        secret: &[u8; 32],
        slots: BTreeSet<Slot>,
    ) -> Result<()> {
        let (settings, context) = (self.get_settings(), header.compute_digest());
        let watchtower_keys =
            (settings.watchtower_keys.iter()).filter(|_| header.stage >= ReceiptStage::Released);
        let identity = &self.shared.options.identity;
        let rng = &mut StdRng::from_seed(self.generate_randomness());
        // Nobody holds an exchange key of small order, so its error only omits a ciphertext.
        let ciphertexts = (std::iter::once(&settings.node_key).chain(watchtower_keys))
            .filter_map(|key| identity.encrypt_secret(key, &context, secret, rng).ok())
            .collect();
        let encrypted = &Arc::new(EncryptedReceipt {
            header,
            ciphertexts,
        });
        let writes = slots.into_iter().map(async |slot| {
            let request = Request::RecordReceipt {
                slot,
                sequence: self.require_state(slot)?.sequence,
                receipt: encrypted.clone(),
            };
            let expected = "an update quorum to record the receipt";
            self.record_on_quorum(request, expected).await
        });
        try_join_all(writes).await.map(drop)
    }

    /// Records the preimage of the released `receipt` on a close quorum, and then its use mark, unless it is
    /// too late to claim all sources. Call [`Self::confirm_epoch`] first, so that no disclosure starts in an outage.
    /// Claim the sources only once this or [`Self::is_receipt_disclosed`] returns true. Fulfill them only
    /// after [`Self::record_receipt_preimage`] and the record of [`ReceiptStage::Disclosed`].
    pub async fn disclose_receipt(&self, receipt: &Receipt) -> Result<bool> {
        let is_claimable = || self.get_receipt_status(receipt) == ReceiptStatus::Claimable;
        if !is_claimable() {
            return Ok(false);
        }
        (self.write_receipt_preimage(receipt, self.cluster().quorums().close)).await?;
        // After a delayed write, only the heights of the voters' records tell whether it counts.
        let Some(min_expiry) = (self.find_min_expiry(&receipt.sources)).filter(|_| is_claimable())
        else {
            return Ok(false);
        };
        self.write_use_mark(receipt, min_expiry).await?;
        Ok(is_claimable())
    }

    /// Stores on a close quorum that this process is about to use the preimage of `receipt`, whose record
    /// is complete. A voter refuses from `expiry_height` on.
    async fn write_use_mark(&self, receipt: &Receipt, expiry_height: u32) -> Result<()> {
        (self.write_use_mark_on_voters(receipt, expiry_height, self.cluster().quorums().close))
            .await
    }

    /// Stores on the K devices of a recovery the use mark of each released receipt in `slot` whose preimage
    /// the signed claim of `inputs` reveals. Call it before the broadcast: an evicted claim leaves no evidence.
    pub async fn mark_recovery_claim(&self, slot: Slot, inputs: &[ClaimInput]) -> Result<()> {
        let (preimages, device_count) = (list_revealed_preimages(inputs), self.get_signer_count());
        if preimages.is_empty() {
            return Ok(());
        }
        self.shared.claimed_preimages.lock().extend(&preimages);
        let by_hash = BTreeMap::from_iter(
            (preimages.into_iter()).map(|preimage| (compute_payment_hash(&preimage), preimage)),
        );
        let reports = self.read_encrypted_receipts(slot, device_count).await?;
        let released =
            (reports.reporters.into_keys()).filter(|header| header.stage == ReceiptStage::Released);
        let receipts = BTreeSet::from_iter(released.filter_map(|header| {
            let (preimage, sources) = (*by_hash.get(&header.payment_hash)?, header.sources);
            Some(Receipt { preimage, sources })
        }));
        let write = |receipt| self.write_use_mark_on_voters(receipt, u32::MAX, device_count);
        try_join_all(receipts.iter().map(write)).await.map(drop)
    }

    /// Tells whether this process has called [`Self::mark_recovery_claim`] for a claim with `preimage`.
    pub fn has_recovery_claim(&self, preimage: &[u8; 32]) -> bool {
        self.shared.claimed_preimages.lock().contains(preimage)
    }

    async fn write_use_mark_on_voters(
        &self,
        receipt: &Receipt,
        expiry_height: u32,
        voter_count: usize,
    ) -> Result<()> {
        let writes = self.list_live_slots(receipt).into_iter().map(async |slot| {
            let request = Request::MarkPreimages {
                slot,
                sequence: self.require_state(slot)?.sequence,
                preimages: receipt.list_preimages(slot),
                expiry_height,
            };
            (self.record_on_voters(request, voter_count, "a quorum to mark the preimages")).await
        });
        try_join_all(writes).await.map(drop)
    }

    /// Like [`Self::record_preimages`], for all live sources of a `receipt` that is disclosed.
    pub async fn record_receipt_preimage(&self, receipt: &Receipt) -> Result<()> {
        (self.write_receipt_preimage(receipt, self.cluster().quorums().update)).await
    }

    async fn write_receipt_preimage(&self, receipt: &Receipt, voter_count: usize) -> Result<()> {
        let writes = self.list_live_slots(receipt).into_iter().map(async |slot| {
            let request = Request::RecordPreimages {
                slot,
                sequence: self.require_state(slot)?.sequence,
                preimages: receipt.list_preimages(slot),
            };
            (self.record_on_voters(request, voter_count, "a quorum to record the preimages")).await
        });
        try_join_all(writes).await.map(drop)
    }

    /// Judges `receipt` by the certified states, at the higher of this view's and K voters' heights.
    pub fn get_receipt_status(&self, receipt: &Receipt) -> ReceiptStatus {
        self.get_sources_status(&receipt.sources)
    }

    /// Like [`Self::get_receipt_status`], for a receipt whose preimage is unknown.
    pub fn get_header_status(&self, header: &ReceiptHeader) -> ReceiptStatus {
        self.get_sources_status(&header.sources)
    }

    fn get_sources_status(&self, sources: &[Source]) -> ReceiptStatus {
        let Some(min_expiry) = self.find_min_expiry(sources) else {
            return ReceiptStatus::Unclaimable;
        };
        let confirmed_height = self.get_confirmed_height();
        let deadlines = ReceiptDeadlines::new(min_expiry, &self.get_settings().limits);
        let own_height = self.shared.options.ledger.get_height();
        let height = own_height.max(confirmed_height);
        if height >= Some(deadlines.failure_height) {
            ReceiptStatus::Unclaimable
        } else if own_height.and(confirmed_height).is_some()
            && height < Some(deadlines.timeout_height)
        {
            ReceiptStatus::Claimable
        } else {
            ReceiptStatus::Undetermined
        }
    }

    /// Tells whether a pending step fails a source of `receipt`.
    pub fn has_pending_failure(&self, receipt: &Receipt) -> bool {
        receipt.sources.iter().any(|source| {
            let entry = self.shared.slots.get_or_insert_entry(source.slot);
            let data = entry.data.lock();
            (data.pending_steps.iter().flat_map(|step| &step.operations))
                .filter_map(|operation| match operation {
                    Operation::SignRemote { updates, .. } => Some(updates),
                    _ => None,
                })
                .flatten()
                .any(|update| matches!(update, Update::Fail { htlc_id } if *htlc_id == source.htlc_id))
        })
    }

    /// Tells whether a close quorum's reports show that the preimage of `receipt` is disclosed. It
    /// returns a retryable error if that depends on the voters that did not respond.
    pub async fn is_receipt_disclosed(&self, receipt: &Receipt) -> Result<bool> {
        (self.read_disclosure(receipt).await?).ok_or_else(|| {
            ClientError::from_unavailable(
                "timed out waiting for the voters that may have the receipt's preimage",
            )
        })
    }

    /// Like [`Self::is_receipt_disclosed`], with `None` if another process may be claiming a source.
    /// Then fail only the result of an earlier call of [`Self::list_expiring_parts`].
    pub async fn read_disclosure(&self, receipt: &Receipt) -> Result<Option<bool>> {
        let states = self
            .list_live_slots(receipt)
            .into_iter()
            .map(|slot| self.require_state(slot));
        let (states, voter_count) = (
            states.collect::<Result<_>>()?,
            self.cluster().quorums().close,
        );
        let ledger = &*self.shared.options.ledger;
        let listing = (self.list_preimage_heights(states, voter_count, ledger)).await?;
        let recorded = listing.list_preimages();
        // The voters drop the receipt of a finished part, so its bare record has had no verdict.
        let is_unfailed = |source: &&Source| self.find_min_expiry(&[**source]).is_some();
        let is_disclosed = receipt.sources.iter().filter(is_unfailed).any(|source| {
            let is_match = |item: &HtlcPreimage| {
                item.preimage == receipt.preimage
                    && item.htlc_id.is_none_or(|id| id == source.htlc_id)
            };
            recorded
                .get(&source.slot)
                .into_iter()
                .flatten()
                .any(is_match)
        });
        let is_determined = is_disclosed || !listing.undetermined_receipts.contains(receipt);
        Ok(is_determined.then_some(is_disclosed))
    }

    /// Lists the unsettled sources of `receipt` on open channels that expire before a claim could
    /// confirm. The list is empty while the ledger view may lack a claim of any source,
    /// and while another reader can still judge all sources live.
    pub fn list_expiring_parts(&self, receipt: &Receipt) -> Vec<Source> {
        let ledger = &*self.shared.options.ledger;
        let height = ledger.get_height().unwrap_or(0);
        if !self.is_receipt_history_known(receipt, ledger)
            || self.get_part_status(receipt, height, ledger) == PartStatus::Live
        {
            return Vec::new();
        }
        let is_expiring = |source: &Source| {
            let state = self.get_state(source.slot);
            (state.iter().flat_map(|state| &state.channel)).any(|channel| {
                self.is_funding_unspent(channel)
                    && (channel.find_htlc(Side::Remote, source.htlc_id)).is_some_and(|live| {
                        live.removal.is_none() && height + MIN_CLAIM_BLOCKS > live.htlc.cltv_expiry
                    })
            })
        };
        (receipt.sources.iter().copied().filter(is_expiring)).collect()
    }

    /// Tells whether `ledger` is not behind K voters, and has the history of each channel of `receipt`.
    fn is_receipt_history_known(&self, receipt: &Receipt, ledger: &dyn LedgerView) -> bool {
        let height = ledger.get_height();
        height.is_some()
            && height >= self.get_confirmed_height()
            && (self.list_funding_outpoints(receipt).iter())
                .all(|outpoint| ledger.is_history_known(outpoint))
    }

    fn list_funding_outpoints(&self, receipt: &Receipt) -> Vec<OutPoint> {
        (receipt.sources.iter())
            .filter_map(|source| self.get_state(source.slot))
            .filter_map(|state| Some(state.channel.as_ref()?.parameters().funding_outpoint))
            .collect()
    }

    /// Returns the receipts with a live source in `slot`, from an update quorum. A receipt that
    /// decrypts is the node's own, so one report suffices.
    pub async fn read_receipts(&self, slot: Slot) -> Result<ReportedReceipts> {
        let encrypted = self.read_encrypted_receipts(slot, self.cluster().quorums().update);
        Ok((encrypted.await?.receipts.iter())
            .filter_map(|encrypted| {
                Some((encrypted.header.clone(), self.decrypt_receipt(encrypted)?))
            })
            .collect())
    }

    /// Returns the accepted parts of payments that any of the first `voter_count` voters reports. It
    /// authenticates no receipt, so it is only for a recovery, which trusts each of its devices.
    pub async fn list_receipt_sources(&self, voter_count: usize) -> Result<BTreeSet<Source>> {
        let mut states = self.list_states();
        states.retain(|state| has_incoming_htlcs(state));
        let reads = Vec::from_iter(
            (states.iter()).map(|state| self.read_encrypted_receipts(state.slot, voter_count)),
        );
        let mut reads = stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT);
        let [mut accepted, mut refused, mut paid] = [const { BTreeSet::new() }; 3];
        while let Some(reports) = reads.next().await.transpose()? {
            for encrypted in &reports.receipts {
                let sources = match encrypted.header.min_expiry {
                    _ if encrypted.header.is_isolated_refusal() => continue,
                    REFUSED_PART_EXPIRY => &mut refused,
                    // Only a preimage's receipt has several accepted sources. It outranks a refusal,
                    // which a device that has missed the receipt still reports.
                    _ if encrypted.header.sources.len() > 1 => &mut paid,
                    _ => &mut accepted,
                };
                sources.extend(encrypted.header.sources.iter().copied());
            }
        }
        Ok(&(&accepted - &refused) | &paid)
    }

    async fn read_encrypted_receipts(
        &self,
        slot: Slot,
        voter_count: usize,
    ) -> Result<ReceiptReports> {
        let state = self.require_state(slot)?;
        let mut read = QuorumRead::start(self, Request::GetReceipts(slot), voter_count);
        let mut reported = ReceiptReports::default();
        let (mut missing, mut dispute_deadline) = (self.list_voters(), None);
        // A recovery reads only its own devices.
        let is_recovery = voter_count < self.cluster().quorums().close;
        loop {
            let mut next = read.receive_response("the receipts of a quorum").await?;
            if next.is_none() && !is_recovery && self.has_disputed_receipt(&reported, missing.len())
            {
                let deadline = self.compute_dispute_deadline(&mut dispute_deadline, missing);
                next = read.exchange.receive(deadline).await;
            }
            let Some((voter, response)) = next else { break };
            let Response::Receipts(receipts) = response else {
                read.exchange.schedule_retry(voter);
                continue;
            };
            read.add_reporter(voter);
            missing.remove(voter);
            // An honest voter has one receipt for each HTLC, which bounds the decryptions.
            let mut htlc_ids = BTreeSet::new();
            for receipt in receipts.into_iter().rev() {
                let (header, known_count) = (&receipt.header, htlc_ids.len());
                if header.sources.len().max(receipt.ciphertexts.len()) <= MAX_RECEIPT_SOURCE_COUNT {
                    htlc_ids.extend(header.list_live_htlc_ids(&state));
                }
                if htlc_ids.len() > known_count {
                    let reporters = reported.reporters.entry(remove_epoch(header));
                    reporters.or_insert(VoterSet::EMPTY).insert(voter);
                    reported.receipts.insert(receipt);
                }
            }
        }
        Ok(reported)
    }

    /// Tells whether `missing_count` more voters can give K reporters to a receipt that needs them,
    /// because its key was replaced. The voters that have responded without it may be lying.
    fn has_disputed_receipt(&self, reports: &ReceiptReports, missing_count: usize) -> bool {
        let threshold = self.get_signer_count();
        reports.receipts.iter().any(|encrypted| {
            let reporter_count = reports.count_reporters(&encrypted.header);
            (reporter_count < threshold && threshold <= reporter_count + missing_count)
                && self.decrypt_secret(encrypted).is_none()
        })
    }

    fn decrypt_secret(&self, encrypted: &EncryptedReceipt) -> Option<[u8; 32]> {
        self.shared.options.identity.decrypt_secret(
            &self.get_settings().node_key,
            &encrypted.header.compute_digest(),
            &encrypted.ciphertexts,
        )
    }

    fn decrypt_receipt(&self, encrypted: &EncryptedReceipt) -> Option<Receipt> {
        let preimage = (self.decrypt_secret(encrypted))
            .filter(|secret| compute_payment_hash(secret) == encrypted.header.payment_hash)?;
        let sources = encrypted.header.sources.clone();
        Some(Receipt { preimage, sources })
    }

    /// Returns the authentic receipts in `reports`. One that this key cannot decrypt needs its preimage
    /// in `preimages`, and K reporters. A recovery cannot decrypt any, and trusts each of its devices.
    fn authenticate_receipts(
        &self,
        reports: &ReceiptReports,
        preimages: &PreimageHeights,
        is_recovery: bool,
    ) -> ReportedReceipts {
        let match_preimage = |header: &ReceiptHeader| {
            let reporter_count = reports.reporters[&remove_epoch(header)].len();
            if !is_recovery && reporter_count < self.get_signer_count() {
                return None;
            }
            let preimage = (preimages.keys().map(|item| item.preimage))
                .find(|preimage| compute_payment_hash(preimage) == header.payment_hash)?;
            let sources = header.sources.clone();
            Some(Receipt { preimage, sources })
        };
        (reports.receipts.iter())
            .filter_map(|encrypted| {
                let decrypted = (!is_recovery).then(|| self.decrypt_receipt(encrypted));
                let receipt =
                    (decrypted.flatten()).or_else(|| match_preimage(&encrypted.header))?;
                Some((encrypted.header.clone(), receipt))
            })
            .collect()
    }

    /// Applies the [verdict](ReceiptEvidence::compute_verdict) on each released receipt of `slot` to
    /// `preimages`. Returns the receipts whose preimages it removes, each with whether it is undetermined.
    pub(crate) async fn apply_receipts(
        &self,
        slot: Slot,
        tally: &PreimageTally<'_>,
        preimages: &mut PreimageHeights,
        voter_count: usize,
        ledger: &dyn LedgerView,
        is_recovery: bool,
    ) -> Result<Vec<(Receipt, bool)>> {
        let settings = self.get_settings();
        let state = self.require_state(slot)?;
        let channel = state.get_channel()?;
        let close_count = self.cluster().quorums().close;
        let (mut disclosed, mut withheld) = (BTreeMap::new(), Vec::new());
        let reports = self.read_encrypted_receipts(slot, voter_count).await?;
        let receipts = self.authenticate_receipts(&reports, preimages, is_recovery);
        for (header, receipt) in receipts.clone() {
            if header.stage != ReceiptStage::Released {
                continue;
            }
            // A hostile node's receipt must not hide the preimage of a forward.
            let mut items = channel.select_incoming_preimages(receipt.list_preimages(slot));
            items.retain(|item| {
                let live = (item.htlc_id).and_then(|id| channel.find_htlc(Side::Remote, id));
                live.is_some_and(|live| live.get_route().is_none())
            });
            if items.is_empty() {
                continue;
            }
            let is_begun = items.iter().any(|item| tally.count_reports(item) > 0);
            let deadlines = ReceiptDeadlines::new(header.min_expiry, &settings.limits);
            let height = tally.get_ledger_height().unwrap_or(u32::MAX);
            // The voters' views can lag, so a first disclosure also needs the reader's own height.
            let own_height = ledger.get_height();
            let is_due = own_height.is_some() && height >= deadlines.due_height;
            let is_timely = height.max(own_height.unwrap_or(0)) < deadlines.timeout_height;
            let has_disclosed_stage = (receipts.iter()).any(|(header, other)| {
                header.stage == ReceiptStage::Disclosed
                    && other.preimage == receipt.preimage
                    && (other.sources.iter()).all(|source| receipt.sources.contains(source))
            });
            // This precedes the look-ups, so that a search that ends between them hides no claim.
            let is_history_known = self.is_receipt_history_known(&receipt, ledger);
            let is_public = has_disclosed_stage
                || (receipt.sources.iter())
                    .filter_map(|source| self.get_state(source.slot))
                    .any(|state| receipt.is_disclosed_in(&state, ledger));
            let total_count = self.list_voters().len();
            let record_status = (items.iter())
                .map(|item| tally.get_record_status(item, header.min_expiry, total_count))
                .fold(RecordStatus::Incomplete, Ord::max);
            let known_height = tally.get_ledger_height().max(own_height).unwrap_or(0);
            let mark_count = (items.iter().map(|item| tally.count_marks(item))).fold(0, usize::max);
            // So many reporters include K of any close quorum. A recovery's claims have no mark.
            let min_reporter_count = total_count - close_count + self.get_signer_count();
            let is_unused =
                !is_recovery && mark_count == 0 && tally.reporter_count >= min_reporter_count;
            let mut part_status = self.get_part_status(&receipt, known_height, ledger);
            // A timely close counts beyond an expiry only because a claim may have been broadcast.
            if is_unused && part_status == PartStatus::Live && known_height >= header.min_expiry {
                let is_final = record_status == RecordStatus::Complete
                    && tally.count_reporters_at(header.min_expiry) >= min_reporter_count;
                part_status = match is_final {
                    true => PartStatus::Failed,
                    false => PartStatus::Doubtful,
                };
            }
            let evidence = ReceiptEvidence {
                is_public,
                is_history_known,
                part_status,
                record_status,
                may_disclose: !is_recovery && is_timely && (is_begun || is_due),
            };
            let mut verdict = evidence.compute_verdict();
            if verdict == ReceiptVerdict::Disclosed
                && !(is_public || is_recovery || mark_count >= close_count)
            {
                // A mark that may exist is copied at any height.
                let expiry_height = match mark_count == 0 && known_height < header.min_expiry {
                    true => header.min_expiry,
                    false => u32::MAX,
                };
                // An error must not withhold the other preimages of this read.
                let result = self.write_use_mark(&receipt, expiry_height).await;
                if result.is_err() && mark_count == 0 {
                    verdict = ReceiptVerdict::Undetermined;
                }
            }
            if verdict != ReceiptVerdict::Disclosed || record_status != RecordStatus::Complete {
                preimages.retain(|item, _| !items.contains(item));
            }
            match verdict {
                ReceiptVerdict::Disclosed => {
                    for item in items {
                        preimages.entry(item).or_insert(None);
                    }
                }
                ReceiptVerdict::Disclosable => {
                    disclosed.insert(
                        receipt,
                        (items, deadlines.failure_height, header.min_expiry),
                    );
                }
                ReceiptVerdict::Undetermined => withheld.push((receipt, true)),
                ReceiptVerdict::Undisclosed => withheld.push((receipt, false)),
            }
        }
        if !disclosed.is_empty() {
            let write = |receipt| self.write_receipt_preimage(receipt, close_count);
            try_join_all(disclosed.keys().map(write)).await?;
            // A write that is delayed until `failure_height` does not count.
            let states = [state.clone()];
            let tallies = self
                .read_tallies(&states, &settings.limits, voter_count)
                .await?;
            let height = tallies[0].get_ledger_height().unwrap_or(u32::MAX);
            for (receipt, (items, failure_height, min_expiry)) in disclosed {
                if height < failure_height {
                    self.write_use_mark(&receipt, min_expiry).await?;
                    preimages.extend(items.into_iter().map(|item| (item, None)));
                }
            }
        }
        Ok(withheld)
    }

    /// Tells whether every source of `receipt` is live in `ledger`, or was at the first close of their channels.
    pub fn is_receipt_live(&self, receipt: &Receipt, ledger: &dyn LedgerView) -> bool {
        (ledger.get_height())
            .is_some_and(|height| self.get_part_status(receipt, height, ledger) == PartStatus::Live)
    }

    /// Returns the worst status of the sources of `receipt` at `height`, or at an earlier close of
    /// their channels. A finished one has failed, unless the receipt is marked as disclosed.
    fn get_part_status(
        &self,
        receipt: &Receipt,
        height: u32,
        ledger: &dyn LedgerView,
    ) -> PartStatus {
        // From a close on, a claim may have revealed the preimage without ever confirming.
        let height = (self.list_funding_outpoints(receipt).iter())
            .filter_map(|outpoint| find_close_height(outpoint, ledger))
            .fold(height, u32::min);
        let get_source_status = |source: &Source| {
            let state = self.get_state(source.slot);
            let Some(channel) = state.as_ref().and_then(|state| state.channel.as_ref()) else {
                return PartStatus::Doubtful;
            };
            let outpoint = &channel.parameters().funding_outpoint;
            // A later close must not make a part live again, because the node may have failed it.
            let is_closed =
                find_close_height(outpoint, ledger).is_some_and(|other| other <= height);
            let claim_blocks = MIN_CLAIM_BLOCKS - u32::from(is_closed);
            let live = (channel.find_htlc(Side::Remote, source.htlc_id))
                .filter(|live| live.removal.is_none() || live.is_fulfilled());
            match live.map(|live| live.htlc.cltv_expiry) {
                Some(expiry) if height.saturating_add(claim_blocks) <= expiry => PartStatus::Live,
                Some(_) => PartStatus::Doubtful,
                None if source.htlc_id >= channel.next_remote_htlc_id => PartStatus::Doubtful,
                None => PartStatus::Failed,
            }
        };
        let pending_status = match self.has_pending_failure(receipt) {
            true => PartStatus::Doubtful,
            false => PartStatus::Live,
        };
        (receipt.sources.iter().map(get_source_status)).fold(pending_status, Ord::max)
    }

    /// Returns the earliest expiry of `sources`, unless one has failed or finished.
    fn find_min_expiry(&self, sources: &[Source]) -> Option<u32> {
        let expiries = sources.iter().map(|source| {
            let state = self.get_state(source.slot)?;
            let live = (state.channel.as_ref()?).find_htlc(Side::Remote, source.htlc_id)?;
            (live.removal.is_none() || live.is_fulfilled()).then_some(live.htlc.cltv_expiry)
        });
        // `None` sorts first.
        expiries.min()?
    }

    /// Returns the slots whose states have a source of `receipt`.
    fn list_live_slots(&self, receipt: &Receipt) -> BTreeSet<Slot> {
        let mut slots = BTreeSet::from_iter(receipt.sources.iter().map(|source| source.slot));
        slots.retain(|&slot| {
            let state = self.get_state(slot);
            (state.iter().flat_map(|state| &state.channel)).any(|channel| {
                !channel
                    .select_incoming_preimages(receipt.list_preimages(slot))
                    .is_empty()
            })
        });
        slots
    }
}
