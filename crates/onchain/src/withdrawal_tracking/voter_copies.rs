//! The voters' copies of the unconfirmed withdrawals, from which another host restores them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::secp256k1::{Secp256k1, schnorr};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{Amount, OutPoint, TapSighashType, TxOut, XOnlyPublicKey};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_protocol::{Request, Response, SignedWithdrawal, Withdrawal};

use crate::{OnChainError, Wallet};

/// The unverified answers of some voters.
pub(super) struct WithdrawalReports {
    pub reporter_count: usize,
    /// The versions of each first input, each with the number of voters that have it.
    pub versions: BTreeMap<OutPoint, Vec<(usize, Arc<SignedWithdrawal>)>>,
}

impl Wallet {
    /// Returns once a close quorum has `withdrawal`. Without `replaces_version`, a voter keeps another
    /// transaction with the same first input.
    pub(super) async fn send_withdrawal_to_voters(
        &self,
        withdrawal: Arc<SignedWithdrawal>,
        replaces_version: bool,
    ) -> Result<(), OnChainError> {
        let request = Request::RecordWithdrawal {
            withdrawal,
            replaces_version,
        };
        let quorum = self.backend.get_cluster().quorums().close;
        let parse = |response| (response == Response::Recorded).then_some(());
        (self.ask_voters(request, quorum, "stored the withdrawal", parse)).await?;
        Ok(())
    }

    /// Reads an update quorum, which shares K voters with each close quorum.
    pub(super) async fn read_withdrawal_reports(&self) -> Result<WithdrawalReports, OnChainError> {
        let quorum = self.backend.get_cluster().quorums().update;
        let parse = |response| match response {
            Response::Withdrawals(withdrawals) => Some(withdrawals),
            _ => None,
        };
        let action = "listed the unconfirmed withdrawals";
        let lists = (self.ask_voters(Request::GetWithdrawals, quorum, action, parse)).await?;
        let (reporter_count, mut versions) = (lists.len(), BTreeMap::<_, Vec<_>>::new());
        for list in lists {
            let entries = list.into_iter().map(|item| (item.get_first_input(), item));
            for (outpoint, withdrawal) in BTreeMap::from_iter(entries) {
                let known = versions.entry(outpoint).or_default();
                match known.iter_mut().find(|(_, other)| *other == withdrawal) {
                    Some((report_count, _)) => *report_count += 1,
                    None => known.push((1, withdrawal)),
                }
            }
        }
        Ok(WithdrawalReports {
            reporter_count,
            versions,
        })
    }

    /// Returns the first `quorum` valid responses. K suffice once the other voters have failed, because
    /// a withdrawal needs only K devices. An error names the `action` of too few.
    async fn ask_voters<T>(
        &self,
        request: Request,
        quorum: usize,
        action: &str,
        parse: impl Fn(Response) -> Option<T>,
    ) -> Result<Vec<T>, OnChainError> {
        let cluster = self.backend.get_cluster();
        let mut calls = FuturesUnordered::from_iter(
            ((0..).take(cluster.voters().len()))
                .map(|voter| self.backend.send_request(voter, request.clone())),
        );
        let mut results = Vec::new();
        while results.len() < quorum
            && let Some(response) = calls.next().await
        {
            results.extend(response.and_then(&parse));
        }
        match usize::from(cluster.threshold().k()) {
            min_count if results.len() < min_count => Err(OnChainError::Unavailable(format!(
                "{} voters have {action}, expected at least {min_count}",
                results.len()
            ))),
            _ => Ok(results),
        }
    }

    /// Tells whether the devices have signed `withdrawal`, and no block spends one of its inputs.
    pub(super) fn is_signed_withdrawal(&self, withdrawal: &SignedWithdrawal) -> bool {
        let (transaction, coins) = (&withdrawal.transaction, self.get_coins(withdrawal.account));
        let outputs = Vec::from_iter(coins.list_inputs_of(transaction).iter().map(|input| TxOut {
            value: Amount::from_sat(input.value_sat),
            script_pubkey: coins.script.clone(),
        }));
        let (mut cache, context) = (
            SighashCache::new(transaction),
            Secp256k1::verification_only(),
        );
        let mut verify_input = |index: usize| {
            let key = XOnlyPublicKey::from_slice(coins.script.as_bytes().get(2..)?).ok()?;
            // The signature covers neither `script_sig` nor its own encoding, and either can make it invalid.
            let input = Some(&transaction.input[index])
                .filter(|input| input.script_sig.is_empty() && input.witness.len() == 1)?;
            let signature = schnorr::Signature::from_slice(input.witness.nth(0)?).ok()?;
            let (prevouts, sighash_type) = (Prevouts::All(&outputs), TapSighashType::Default);
            let sighash =
                (cache.taproot_key_spend_signature_hash(index, &prevouts, sighash_type)).ok()?;
            (context.verify_schnorr(&signature, &sighash.into(), &key)).ok()
        };
        Withdrawal::LOCK_TIMES.contains(&transaction.lock_time.to_consensus_u32())
            && !outputs.is_empty()
            && (0..transaction.input.len()).all(|index| verify_input(index).is_some())
    }
}
