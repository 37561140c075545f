//! Identification of the transaction that spent a funding output, and of its outputs.
//!
//! Every point, secret and HTLC is checked against the transaction's scripts, so one honest voter
//! with the data suffices and no lying voter can mislead.

use std::sync::Arc;

use bitcoin::{Transaction, Txid};
use lnquorum_channel::{ChannelContext, Htlc, OutputKind, Side};
use lnquorum_crypto::Point;
use lnquorum_protocol::history::{HistoryRange, HistoryRequest, HistoryResponse, HtlcRecord};
use lnquorum_protocol::{LocalCommitment, RemoteSecret};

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
        let mut closing = Self {
            transaction,
            txid,
            kind: ClosingKind::Remote {
                number,
                point: None,
            },
            output_kinds,
        };
        if let Some(kind) = record
            .list_pending_secrets(number)
            .find_map(|secret| closing.authenticate_secret(context, number, secret))
        {
            closing.kind = kind;
        } else {
            let point = record
                .list_remote_points(channel, number)
                .into_iter()
                .find(|point| closing.is_own_point(context, point));
            closing.kind = ClosingKind::Remote { number, point };
        }
        closing.match_outputs(context, &record.list_candidate_htlcs())?;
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
                        self.authenticate_secret(context, number, RemoteSecret(entry.secret))?,
                        entry.htlcs,
                    ))
                })
                .ok_or_else(|| {
                    OnChainError::Unavailable(format!(
                        "voter {voter} lacks secret {number} of slot {slot}"
                    ))
                })?;
            let mut closing = Self {
                kind,
                ..self.clone()
            };
            let mut candidates = record.list_candidate_htlcs();
            candidates.extend(htlcs.iter().map(convert_record));
            closing.match_outputs(context, &candidates)?;
            Ok(closing)
        })
        .await
    }

    /// Scans the HTLC records backward from a revoked commitment until every output is matched.
    pub async fn fetch_htlcs(
        &self,
        backend: &dyn Backend,
        record: &ChannelRecord,
    ) -> Result<Self, OnChainError> {
        let ClosingKind::Revoked { number, .. } = self.kind else {
            return Ok(self.clone());
        };
        let (slot, channel) = (record.state.slot, record.state.get_channel()?);
        let voter_count = backend.get_cluster().voters().len();
        query_any_voter(voter_count, slot, |voter| async move {
            let (mut closing, mut end) = (self.clone(), channel.history.count.min(number + 1));
            while !closing.is_complete() {
                match backend
                    .request_history(voter, HistoryRequest::ReadHtlcs { slot, end })
                    .await?
                {
                    HistoryResponse::Htlcs { start, htlcs } if start < end => {
                        for chunk in htlcs.chunks(MATCH_CHUNK_SIZE) {
                            closing.match_outputs(
                                &channel.setup.context,
                                &Vec::from_iter(chunk.iter().map(convert_record)),
                            )?;
                            tokio::task::yield_now().await;
                        }
                        end = start;
                    }
                    _ => {
                        return Err(OnChainError::Unavailable(format!(
                            "voter {voter} lacks HTLCs below commitment {end} of slot {slot}"
                        )));
                    }
                }
            }
            Ok(closing)
        })
        .await
    }

    /// Tells whether `point` is that of this commitment of the peer. Any point fits a commitment
    /// that has no output which depends on it. Otherwise the peer's anchor is present.
    fn is_own_point(&self, context: &ChannelContext, point: &Point) -> bool {
        let static_scripts = [
            context.build_to_remote_script(Side::Remote),
            context.build_counterparty_anchor_script(Side::Remote),
        ];
        let scripts = || {
            self.transaction
                .output
                .iter()
                .map(|output| &output.script_pubkey)
        };
        scripts().all(|script| static_scripts.contains(script))
            || context
                .build_owner_anchor_script(Side::Remote, point)
                .is_ok_and(|anchor| {
                    !static_scripts.contains(&anchor) && scripts().any(|script| *script == anchor)
                })
    }

    fn authenticate_secret(
        &self,
        context: &ChannelContext,
        number: u64,
        secret: RemoteSecret,
    ) -> Option<ClosingKind> {
        let point = Point::from_secret(&secret.0)
            .ok()
            .filter(|point| self.is_own_point(context, point))?;
        Some(ClosingKind::Revoked {
            number,
            secret,
            point,
        })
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
