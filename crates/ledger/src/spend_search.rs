//! Single look-ups of the confirmed spends of outpoints that no chain tracker watches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::OutPoint;
use lnquorum_protocol::{Missing, Refusal, Rule};
use tokio::time::timeout;

use crate::{ConfirmedSpend, RpcClient, RpcError};

/// How long a new channel waits for the look-up of its funding outpoint.
const FUNDING_LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

impl RpcClient {
    /// Refuses a new channel's funding `outpoint` if it is spent already, because each process would
    /// search the blocks for that spend. Without an answer of the server, it refuses for now.
    pub async fn check_new_funding(&self, outpoint: OutPoint) -> Result<(), Refusal> {
        // The confirmation is read first, so that a block between the calls hides no output.
        let is_spent = async {
            let heights = match self.get_confirmation_heights(&[outpoint.txid]).await {
                // The search of a process without `txindex` ends at `min_funding_height`.
                Err(error) if error.is_missing_index() => return Ok(false),
                result => result?,
            };
            Ok::<_, RpcError>(
                !heights.is_empty() && self.get_unspent_outputs(&[outpoint]).await?[0].is_none(),
            )
        };
        let Ok(Ok(is_spent)) = timeout(FUNDING_LOOKUP_TIMEOUT, is_spent).await else {
            return Err(Refusal::NotYet(Missing::Ledger));
        };
        Ok(Rule::OpenParameters.require(
            !is_spent,
            "an unconfirmed or unspent funding output",
            format_args!("{outpoint}, which is spent or does not exist"),
        )?)
    }

    /// Returns the confirmed transaction that spends each of `outpoints`, for those that have one.
    /// bitcoind has no index of spends, so this reads blocks from the tip down to the oldest spend.
    pub async fn find_confirmed_spends(
        &self,
        outpoints: &[OutPoint],
    ) -> Result<BTreeMap<OutPoint, ConfirmedSpend>, RpcError> {
        let outputs = self.get_unspent_outputs(outpoints).await?;
        let mut targets: BTreeSet<_> = (outpoints.iter().zip(outputs))
            .filter_map(|(outpoint, output)| output.is_none().then_some(*outpoint))
            .collect();
        let mut spends = BTreeMap::new();
        if targets.is_empty() {
            return Ok(spends);
        }
        let mut txids = Vec::from_iter(targets.iter().map(|outpoint| outpoint.txid));
        txids.dedup();
        // Without a transaction index, only the spends end the search.
        let mut min_height = 1;
        if let Ok(creation_heights) = self.get_confirmation_heights(&txids).await {
            targets.retain(|outpoint| creation_heights.contains_key(&outpoint.txid));
            match creation_heights.into_values().min() {
                Some(height) => min_height = height,
                None => return Ok(spends),
            }
        }
        let tip = self.get_tip().await?;
        let mut hash = tip.hash;
        for (depth, _) in (1..).zip(min_height..=tip.height) {
            let block = self.get_block(hash).await?;
            hash = block.header.prev_blockhash;
            for transaction in block.txdata.into_iter().map(Arc::new) {
                for input in &transaction.input {
                    if targets.remove(&input.previous_output) {
                        let transaction = transaction.clone();
                        spends.insert(input.previous_output, ConfirmedSpend { transaction, depth });
                    }
                }
            }
            if targets.is_empty() {
                return Ok(spends);
            }
        }
        Err(RpcError::Unreachable(
            "the chain was reorganized during the search for a spend".into(),
        ))
    }
}
