//! Compares what the gateway reports with the ledger, and with the answers that it has given.

use std::collections::BTreeSet;

use bitcoin::consensus;
use bitcoin::hashes::Hash;
use lnquorum_gateway::proto;

use super::Router;
use super::calls::call;
use super::conversion::parse_outpoint;
use super::routing::Decision;
use crate::reference::Chain;

impl Router {
    /// Returns the first wrong or missing report.
    pub async fn find_report_error(&self, chain: &Chain) -> Option<String> {
        for handle in self.list_channels() {
            let request = proto::ChannelRequest { slot: handle.slot };
            let error = match call!(self, call_once, get_channel, request).await {
                Ok(view) => self.find_channel_error(chain, &view),
                Err(status) => Some(format!("GetChannel fails: {}", status.message())),
            };
            if let Some(error) = error {
                return Some(format!("slot {}: {error}", handle.slot));
            }
        }
        let Ok(outputs) = call!(self, call_once, list_outputs, proto::ListOutputsRequest {}).await
        else {
            return Some("ListOutputs fails".into());
        };
        let outpoints = (outputs.wallet.into_iter()).filter_map(|output| output.input?.outpoint);
        let listed = BTreeSet::from_iter(outpoints.map(|outpoint| parse_outpoint(&outpoint)));
        let script = self.simulation.keys.cluster.wallet_script();
        let unspent = (chain.list_outputs()).filter(|(outpoint, output, _)| {
            output.script_pubkey == *script && chain.find_spend(*outpoint).is_none()
        });
        let expected = BTreeSet::from_iter(unspent.map(|(outpoint, ..)| outpoint));
        let outpoint = listed.symmetric_difference(&expected).next()?;
        Some(format!("ListOutputs is wrong about {outpoint}"))
    }

    fn find_channel_error(&self, chain: &Chain, view: &proto::Channel) -> Option<String> {
        let tables = self.tables.borrow();
        for htlc in view
            .htlcs
            .iter()
            .filter(|htlc| !htlc.is_offered && htlc.removal.is_none())
        {
            if let Some(Decision::Fulfill(preimage)) = tables.decisions.get(&(view.slot, htlc.id))
                && htlc.recorded_preimage != preimage
                && view.closing_transaction.is_empty()
            {
                return Some(format!(
                    "GetChannel lacks the recorded preimage of HTLC {}",
                    htlc.id
                ));
            }
        }
        let funding_outpoint = parse_outpoint(view.funding_outpoint.as_ref()?);
        let close = chain.find_spend(funding_outpoint);
        if view.closing_transaction
            != close
                .map(|(close, _)| consensus::serialize(close))
                .unwrap_or_default()
        {
            return Some("GetChannel has a wrong closing_transaction".into());
        }
        let (close, height) = close?;
        let txid = close.compute_txid().to_byte_array();
        let is_at_depth = height + 2 <= self.simulation.ledger.get_height();
        let is_reported = tables.reported_spends.get(&funding_outpoint) == Some(&txid.into())
            && (!is_at_depth || tables.close_evidence.contains_key(&view.slot));
        (!is_reported).then(|| "the events lack the close".into())
    }
}
