//! Reads what a light voter demands from this process's bitcoind.

use bitcoin::{BlockHash, block::Header, consensus::encode::deserialize_hex};
use lnquorum_protocol::Checkpoint;
use lnquorum_protocol::chain_sync::{
    BlockDelivery, BlockDemand, BlockId, Consensus, MAX_BLOCK_COUNT, MAX_HEADER_COUNT,
    TARGET_PAYLOAD_BYTES,
};
use serde_json::json;

use crate::{RpcClient, RpcError};

/// A checkpoint has at least this depth, so that no reorganization removes it.
const CHECKPOINT_DEPTH: u32 = 100;

impl RpcClient {
    /// Returns the last header at depth that starts a difficulty period.
    pub async fn read_checkpoint(&self) -> Result<Checkpoint, RpcError> {
        let final_height = self
            .get_tip()
            .await?
            .height
            .saturating_sub(CHECKPOINT_DEPTH);
        let height = final_height - final_height % bitcoin::constants::DIFFCHANGE_INTERVAL;
        let header = self.read_headers(height..=height).await?.remove(0);
        Ok(Checkpoint { height, header })
    }

    /// Returns as much of the untrusted `demand` as one message takes, from the chain that ends with
    /// `tip`. A block that the server lacks is left out.
    pub async fn read_delivery(
        &self,
        tip: BlockId,
        demand: &BlockDemand,
    ) -> Result<BlockDelivery, RpcError> {
        let (mut headers, mut blocks) = (Vec::new(), Vec::new());
        for known in demand.locator.iter().take(MAX_BLOCK_COUNT) {
            if known.height < tip.height && self.get_block_hash(known.height).await? == known.hash.0
            {
                let last_height = tip.height.min(known.height + MAX_HEADER_COUNT as u32);
                headers = self.read_headers(known.height + 1..=last_height).await?;
                break;
            }
        }
        let mut size_bytes = 0;
        for hash in demand.blocks.iter().take(MAX_BLOCK_COUNT) {
            let encoded = match self.call::<String>("getblock", json!([hash.0, 0])).await {
                Err(RpcError::Rejected { .. }) => continue,
                result => result?,
            };
            size_bytes += encoded.len() / 2;
            let decode = move || hex::decode(encoded).map_err(RpcError::from_malformed);
            blocks.push(self.run_blocking(decode).await?);
            if size_bytes >= TARGET_PAYLOAD_BYTES {
                break;
            }
        }
        Ok(BlockDelivery {
            tip: tip.hash,
            headers,
            blocks,
        })
    }

    /// Returns the headers of the best chain at `heights` (`getblockhash` and `getblockheader`).
    async fn read_headers(
        &self,
        heights: std::ops::RangeInclusive<u32>,
    ) -> Result<Vec<Consensus<Header>>, RpcError> {
        let params = Vec::from_iter(heights.map(|height| json!([height])));
        let hashes = self.call_batch::<BlockHash>("getblockhash", &params).await;
        let params: Vec<_> = (hashes.into_iter())
            .map(|hash| Ok(json!([hash?, false])))
            .collect::<Result<_, RpcError>>()?;
        let headers = self.call_batch::<String>("getblockheader", &params).await;
        (headers.into_iter())
            .map(|encoded| {
                (deserialize_hex(&encoded?).map(Consensus)).map_err(RpcError::from_malformed)
            })
            .collect()
    }
}
