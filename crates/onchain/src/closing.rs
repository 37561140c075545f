//! Identification of the transaction that spent a funding output, and of its outputs.
//!
//! Every point, secret and HTLC is checked against the transaction's scripts, so one honest voter
//! with each item suffices and no lying voter can mislead.

use std::sync::Arc;

use bitcoin::{Transaction, Txid};
use lnquorum_channel::{ChannelContext, Htlc, OutputKind, Side};
use lnquorum_crypto::Point;
use lnquorum_protocol::history::{HistoryRange, HistoryRequest, HistoryResponse, HtlcRecord};
use lnquorum_protocol::{Channel, Evidence, LocalCommitment, RemoteSecret, VoterIndex};
use parking_lot::Mutex;

use crate::query::query_any_voter;
use crate::{Backend, ChannelRecord, OnChainError};

/// The newest HTLC records usually match, and each attempt costs a curve operation.
const MATCH_CHUNK_SIZE: usize = 64;

/// The confirmed spend of a funding output.
#[derive(Clone, Debug)]
pub(super) struct Closing {
    pub transaction: Arc<Transaction>,
    pub txid: Txid,
    pub kind: ClosingKind,
    /// The role of each output; empty for a mutual close.
    pub output_kinds: Vec<OutputKind>,
}

#[derive(Clone, Debug)]
pub(super) enum ClosingKind {
    Mutual,
    Local(LocalCommitment),
    /// A commitment of the peer whose secret is not known, with its point if that is.
    Remote {
        number: u64,
        point: Option<Point>,
    },
    Revoked {
        number: u64,
        secret: RemoteSecret,
        point: Point,
    },
}

impl ClosingKind {
    fn from_secret(number: u64, secret: RemoteSecret) -> Option<Self> {
        let point = Point::from_secret(&secret.0).ok()?;
        Some(Self::Revoked {
            number,
            secret,
            point,
        })
    }
}

impl Closing {
    /// Identifies `transaction` as far as `record` allows.
    pub fn identify(
        record: &ChannelRecord,
        transaction: Arc<Transaction>,
    ) -> Result<Self, OnChainError> {
        let channel = record.state.get_channel()?;
        let context = &channel.setup.context;
        let txid = transaction.compute_txid();
        let Some(number) = context.extract_commitment_number(&transaction) else {
            return Ok(Self {
                transaction,
                txid,
                kind: ClosingKind::Mutual,
                output_kinds: Vec::new(),
            });
        };
        if let Some(closing) = Self::identify_local(record, &transaction)? {
            return Ok(closing);
        }
        let output_kinds = context.classify_outputs(&transaction, Side::Remote, None, &[])?;
        let closing = Self {
            transaction,
            txid,
            kind: ClosingKind::Remote {
                number,
                point: None,
            },
            output_kinds,
        };
        let candidates = record.list_candidate_htlcs();
        let revoked = (record.list_pending_secrets(number))
            .filter_map(|secret| ClosingKind::from_secret(number, secret));
        let unrevoked = (record.list_remote_points(channel, number).into_iter()).map(|point| {
            ClosingKind::Remote {
                number,
                point: Some(point),
            }
        });
        for kind in revoked.chain(unrevoked) {
            let mut assumed = closing.assume_kind(context, kind)?;
            assumed.match_outputs(context, &candidates)?;
            if assumed.is_point_proven() {
                return Ok(assumed);
            }
        }
        Ok(closing)
    }

    /// Identifies `transaction` if `record` has it as a version of our commitment. Only the txid proves
    /// the owner: the peer can choose basepoints with which our commitment has scripts of its own.
    pub fn identify_local(
        record: &ChannelRecord,
        transaction: &Arc<Transaction>,
    ) -> Result<Option<Self>, OnChainError> {
        let context = &record.state.get_channel()?.setup.context;
        let number = context.extract_commitment_number(transaction);
        for local in number.iter().flat_map(|n| record.list_local_versions(*n)) {
            let commitment = context.build_commitment(&local.content)?;
            if commitment.txid == transaction.compute_txid() {
                return Ok(Some(Self {
                    transaction: transaction.clone(),
                    txid: commitment.txid,
                    kind: ClosingKind::Local(local),
                    output_kinds: commitment.output_kinds,
                }));
            }
        }
        Ok(None)
    }

    /// Tells whether every output has a known role.
    pub fn is_complete(&self) -> bool {
        !self.output_kinds.contains(&OutputKind::Unknown)
    }

    /// Returns the commitment's point, if it is known.
    pub fn get_point(&self) -> Option<Point> {
        match &self.kind {
            ClosingKind::Mutual => None,
            ClosingKind::Local(local) => Some(local.content.per_commitment_point),
            ClosingKind::Remote { point, .. } => *point,
            ClosingKind::Revoked { point, .. } => Some(*point),
        }
    }

    /// Returns the evidence of this close of `channel`. If the point is unknown, any point serves:
    /// voters need it only to rule out an unspent output with the amount of an HTLC.
    pub fn build_evidence(&self, channel: &Channel) -> Evidence {
        let funding_key = channel.parameters().local_keys.funding_key;
        Evidence::Ledger {
            per_commitment_point: self.get_point().unwrap_or(funding_key),
        }
    }

    /// Tells whether this is a commitment of the peer that `record` shows as revoked, and whose
    /// secret has not been fetched.
    pub fn needs_secret(&self, record: &ChannelRecord) -> bool {
        let revoked_count = record
            .state
            .channel
            .as_ref()
            .map_or(0, |channel| channel.history.count);
        matches!(self.kind, ClosingKind::Remote { number, .. } if number < revoked_count)
    }

    /// Treats the commitment as revoked if `secret` is that of its point.
    pub fn apply_secret(&mut self, secret: RemoteSecret) {
        if let ClosingKind::Remote {
            number,
            point: Some(point),
        } = self.kind
            && point.matches_secret(&secret.0)
        {
            self.kind = ClosingKind::Revoked {
                number,
                secret,
                point,
            };
        }
    }

    /// Fetches the secret of a revoked commitment, and matches the HTLCs stored with it.
    pub async fn fetch_secret(
        &self,
        backend: &dyn Backend,
        record: &ChannelRecord,
    ) -> Result<Self, OnChainError> {
        let ClosingKind::Remote { number, .. } = self.kind else {
            return Ok(self.clone());
        };
        let (slot, context) = (
            record.state.slot,
            &record.state.get_channel()?.setup.context,
        );
        let voter_count = backend.get_cluster().voters().len();
        query_any_voter(voter_count, slot, |voter| async move {
            let range = HistoryRange {
                start: number,
                end: number + 1,
            };
            let entry = match backend
                .request_history(voter, HistoryRequest::ReadRange { slot, range })
                .await?
            {
                HistoryResponse::Chunk(mut chunk) => chunk.entries.pop(),
                _ => None,
            };
            let (kind, htlcs) = entry
                .and_then(|entry| {
                    Some((
                        ClosingKind::from_secret(number, RemoteSecret(entry.secret))?,
                        entry.htlcs,
                    ))
                })
                .ok_or_else(|| {
                    OnChainError::Unavailable(format!(
                        "voter {voter} lacks secret {number} of slot {slot}"
                    ))
                })?;
            let mut closing = self.assume_kind(context, kind)?;
            let mut candidates = record.list_candidate_htlcs();
            candidates.extend(htlcs.iter().map(convert_record));
            closing.match_outputs(context, &candidates)?;
            // Without a balance of the peer, only an HTLC can prove the secret.
            let closing = Mutex::new(closing);
            Self::fetch_htlcs(&closing, backend, record, Self::is_point_proven).await?;
            Ok(closing.into_inner())
        })
        .await
    }

    /// Scans the HTLC records backward from a revoked commitment until `is_done`. The matches of all
    /// voters add up in `breach`, because each can have gaps, and they stay there after a failure.
    pub async fn fetch_htlcs(
        breach: &Mutex<Self>,
        backend: &dyn Backend,
        record: &ChannelRecord,
        is_done: fn(&Self) -> bool,
    ) -> Result<(), OnChainError> {
        let voter_count = backend.get_cluster().voters().len();
        query_any_voter(voter_count, record.state.slot, |voter| {
            Self::scan_htlcs(breach, backend, record, voter, is_done)
        })
        .await
    }

    /// Matches the HTLC records of `voter`, backward from a revoked commitment, until `is_done`.
    async fn scan_htlcs(
        breach: &Mutex<Self>,
        backend: &dyn Backend,
        record: &ChannelRecord,
        voter: VoterIndex,
        is_done: fn(&Self) -> bool,
    ) -> Result<(), OnChainError> {
        let ClosingKind::Revoked { number, .. } = breach.lock().kind else {
            return Ok(());
        };
        let (slot, channel) = (record.state.slot, record.state.get_channel()?);
        let mut end = channel.history.count.min(number + 1);
        while !is_done(&breach.lock()) {
            match backend
                .request_history(voter, HistoryRequest::ReadHtlcs { slot, end })
                .await?
            {
                HistoryResponse::Htlcs { start, htlcs } if start < end => {
                    for chunk in htlcs.chunks(MATCH_CHUNK_SIZE) {
                        breach.lock().match_outputs(
                            &channel.setup.context,
                            &Vec::from_iter(chunk.iter().map(convert_record)),
                        )?;
                        tokio::task::yield_now().await;
                    }
                    end = start;
                }
                _ => {
                    return Err(OnChainError::Unavailable(format!(
                        "voter {voter} lacks secret {number} or HTLCs below commitment {end} of slot {slot}"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Returns this commitment of the peer as `kind`, with the outputs that need no HTLC record.
    fn assume_kind(
        &self,
        context: &ChannelContext,
        kind: ClosingKind,
    ) -> Result<Self, OnChainError> {
        let mut closing = Self {
            kind,
            ..self.clone()
        };
        closing.output_kinds =
            context.classify_outputs(&self.transaction, Side::Remote, closing.get_point(), &[])?;
        Ok(closing)
    }

    /// Tells whether the assumed point is right. Any point fits if no output depends on it.
    fn is_point_proven(&self) -> bool {
        self.is_complete() || self.output_kinds.iter().any(OutputKind::proves_point)
    }

    /// Classifies the still unknown outputs of a commitment of the peer.
    fn match_outputs(
        &mut self,
        context: &ChannelContext,
        candidates: &[Htlc],
    ) -> Result<(), OnChainError> {
        let point = self.get_point();
        let (unknown_kinds, output): (Vec<_>, Vec<_>) =
            (self.output_kinds.iter_mut().zip(&self.transaction.output))
                .filter(|(kind, _)| **kind == OutputKind::Unknown)
                .map(|(kind, output)| (kind, output.clone()))
                .unzip();
        if !output.is_empty() {
            let unknown = Transaction {
                input: Vec::new(),
                output,
                ..*self.transaction
            };
            for (kind, matched) in unknown_kinds.into_iter().zip(context.classify_outputs(
                &unknown,
                Side::Remote,
                point,
                candidates,
            )?) {
                *kind = matched;
            }
        }
        Ok(())
    }
}

fn convert_record(record: &HtlcRecord) -> Htlc {
    Htlc {
        offerer: if record.offered_by_us {
            Side::Local
        } else {
            Side::Remote
        },
        id: 0,
        amount_msat: record.amount_sat.saturating_mul(1000),
        payment_hash: record.payment_hash,
        cltv_expiry: record.cltv_expiry,
    }
}
