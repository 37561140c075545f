//! The bitcoind calls that the product makes, with typed parameters and results.

use std::{collections::BTreeMap, sync::atomic::Ordering, time::Duration};

use bitcoin::{
    Amount, Block, BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid,
    absolute::Height,
    amount::serde::as_btc,
    consensus::encode::{deserialize, deserialize_hex},
};
use serde::{Deserialize, Deserializer, de::Error};
use serde_json::json;

use crate::index::WalletEntry;
use crate::{RpcClient, RpcError, error_code};

/// `scantxoutset` reads the whole UTXO set, which takes minutes on mainnet.
const SCAN_TIMEOUT: Duration = Duration::from_secs(3600);

/// How `getrawtransaction` starts the errors that prove that no block has a spendable output of the
/// transaction. With a disabled or incomplete index the code is the same but the message differs.
const UNCONFIRMED_MESSAGES: [&str; 2] = [
    "No such mempool or blockchain transaction. Use gettransaction",
    "The genesis block coinbase is not considered an ordinary transaction",
];

/// How `getrawtransaction` starts its error if the server has no `txindex`.
const NO_INDEX_MESSAGE: &str = "No such mempool transaction. Use -txindex";

impl RpcError {
    /// Tells whether a transaction is not in the mempool of a server without `txindex`.
    pub fn is_missing_index(&self) -> bool {
        matches!(self, Self::Rejected { message, .. } if message.starts_with(NO_INDEX_MESSAGE))
    }
}

/// The server's best block.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ChainTip {
    /// The block's height.
    #[serde(rename = "blocks")]
    pub height: u32,
    /// The block's hash.
    #[serde(rename = "bestblockhash")]
    pub hash: BlockHash,
    /// The Unix time in the block's header.
    #[serde(rename = "time")]
    pub time_s: u64,
    /// Whether the server knows that it is far behind the network.
    #[serde(rename = "initialblockdownload")]
    pub is_initial_download: bool,
    /// bitcoind's name of the server's network.
    #[serde(rename = "chain")]
    pub network: String,
    /// On a signet, the hexadecimal script that signs its blocks.
    pub signet_challenge: Option<String>,
    /// The lowest block that the server has not pruned.
    #[serde(default, rename = "pruneheight")]
    pub prune_height: u32,
}

/// An entry of the server's UTXO set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnspentOutput {
    /// The output's value and script.
    pub output: TxOut,
    /// Number of confirmations at `tip_hash`.
    pub depth: u32,
    /// Whether a coinbase transaction created it.
    pub is_coinbase: bool,
    /// The server's best block when it answered.
    pub tip_hash: BlockHash,
}

/// A transaction in the server's mempool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct MempoolEntry {
    /// The height of the tip when the transaction entered the mempool.
    pub height: u32,
    /// The virtual size of the transaction.
    #[serde(flatten, deserialize_with = "deserialize_vsize")]
    pub vsize: u64,
    /// The virtual size of the transaction and its unconfirmed ancestors.
    #[serde(rename = "ancestorsize")]
    pub ancestor_vsize: u64,
    /// The virtual size of the transaction and its descendants.
    #[serde(rename = "descendantsize")]
    pub descendant_vsize: u64,
    /// From Core 31 on, the weight of the chunk that a miner selects the transaction with.
    #[serde(rename = "chunkweight")]
    pub chunk_weight: Option<u64>,
    /// The fees.
    pub fees: MempoolFees,
}

/// Core 32 deprecates `vsize` for `vsize_adjusted`, which has the same value.
fn deserialize_vsize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    #[derive(Deserialize)]
    struct Sizes {
        vsize_adjusted: Option<u64>,
        vsize: Option<u64>,
    }
    let sizes = Sizes::deserialize(deserializer)?;
    (sizes.vsize_adjusted.or(sizes.vsize)).ok_or_else(|| D::Error::missing_field("vsize_adjusted"))
}

/// The fees of a [`MempoolEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct MempoolFees {
    /// The fee of the transaction.
    #[serde(with = "as_btc")]
    pub base: Amount,
    /// The fees of the transaction and its unconfirmed ancestors.
    #[serde(with = "as_btc")]
    pub ancestor: Amount,
    /// The fees of the transaction and its descendants, which a replacement must exceed.
    #[serde(with = "as_btc")]
    pub descendant: Amount,
    /// From Core 31 on, the fees of the transaction's chunk.
    #[serde(default, with = "as_btc::opt")]
    pub chunk: Option<Amount>,
}

impl MempoolEntry {
    /// Returns the feerate at which a miner ranks the transaction: the lower of its own and that
    /// of its package with its ancestors.
    pub fn compute_feerate(&self) -> FeeRate {
        let compute_per_kwu =
            |fee: Amount, vsize: u64| fee.to_sat().saturating_mul(250) / vsize.max(1);
        let own_per_kwu = compute_per_kwu(self.fees.base, self.vsize);
        FeeRate::from_sat_per_kwu(
            own_per_kwu.min(compute_per_kwu(self.fees.ancestor, self.ancestor_vsize)),
        )
    }
}

/// The verbose result of `getrawtransaction`.
#[derive(Deserialize)]
struct Location {
    blockhash: Option<BlockHash>,
    confirmations: Option<u32>,
}

impl Location {
    /// `txindex` keeps the transactions of disconnected blocks, with 0 confirmations.
    fn get_block_hash(&self) -> Option<BlockHash> {
        self.blockhash.filter(|_| self.confirmations != Some(0))
    }
}

/// The unspent outputs of some scripts, as of the block `tip_hash`.
pub(crate) struct ScriptScan {
    pub tip_height: u32,
    pub tip_hash: BlockHash,
    pub outputs: Vec<(OutPoint, WalletEntry)>,
}

/// Refuses a `height` that no lock time can name, so that no sum with it overflows.
pub(crate) fn check_height(height: u32) -> Result<u32, RpcError> {
    Height::from_consensus(height).map_err(RpcError::from_malformed)?;
    Ok(height)
}

impl RpcClient {
    /// Returns the best block (`getblockchaininfo`).
    pub async fn get_tip(&self) -> Result<ChainTip, RpcError> {
        let tip: ChainTip = self.call("getblockchaininfo", json!([])).await?;
        check_height(tip.height).map(|_| tip)
    }

    /// Returns the server's `CLIENT_VERSION` (`getnetworkinfo`).
    pub(crate) async fn get_version(&self) -> Result<u32, RpcError> {
        #[derive(Deserialize)]
        struct Info {
            version: u32,
        }
        let Info { version } = self.call_optional("getnetworkinfo", json!([])).await?;
        self.server_version.store(version, Ordering::Relaxed);
        Ok(version)
    }

    /// Returns the hash of the best chain's block at `height` (`getblockhash`).
    pub async fn get_block_hash(&self, height: u32) -> Result<BlockHash, RpcError> {
        self.call("getblockhash", json!([height])).await
    }

    /// Returns the block with `hash` (`getblock`), after checking its hash and Merkle root.
    pub async fn get_block(&self, hash: BlockHash) -> Result<Block, RpcError> {
        let encoded: String = self.call("getblock", json!([hash, 0])).await?;
        let decode = move || {
            let bytes = hex::decode(encoded).map_err(RpcError::from_malformed)?;
            let block: Block = deserialize(&bytes).map_err(RpcError::from_malformed)?;
            if block.block_hash() != hash || !block.check_merkle_root() {
                return Err(RpcError::Malformed(format!(
                    "block does not match hash {hash}"
                )));
            }
            Ok(block)
        };
        self.run_blocking(decode).await
    }

    /// Waits until the chain reaches `height` or `timeout` passes, and returns the tip's height
    /// (`waitforblockheight`).
    pub async fn wait_for_height(&self, height: u32, timeout: Duration) -> Result<u32, RpcError> {
        #[derive(Deserialize)]
        struct Tip {
            height: u32,
        }
        let params = json!([height, timeout.as_millis().max(1) as u64]);
        check_height(self.call::<Tip>("waitforblockheight", params).await?.height)
    }

    /// Returns, for each outpoint, its output if it is confirmed and unspent (`gettxout`).
    pub async fn get_unspent_outputs(
        &self,
        outpoints: &[OutPoint],
    ) -> Result<Vec<Option<UnspentOutput>>, RpcError> {
        Result::from_iter(self.query_unspent_outputs(outpoints).await)
    }

    /// Like [`Self::get_unspent_outputs`], with one outcome for each outpoint.
    pub(crate) async fn query_unspent_outputs(
        &self,
        outpoints: &[OutPoint],
    ) -> Vec<Result<Option<UnspentOutput>, RpcError>> {
        #[derive(Deserialize)]
        struct Entry {
            bestblock: BlockHash,
            confirmations: u32,
            #[serde(default)]
            coinbase: bool,
            #[serde(with = "as_btc")]
            value: Amount,
            #[serde(rename = "scriptPubKey")]
            script: EncodedScript,
        }
        #[derive(Deserialize)]
        struct EncodedScript {
            hex: ScriptBuf,
        }
        let build_params = |outpoint: &OutPoint| json!([outpoint.txid, outpoint.vout, false]);
        let convert = |entry: Entry| UnspentOutput {
            output: TxOut {
                value: entry.value,
                script_pubkey: entry.script.hex,
            },
            depth: entry.confirmations,
            is_coinbase: entry.coinbase,
            tip_hash: entry.bestblock,
        };
        let results: Vec<Result<Option<Entry>, _>> = match outpoints {
            [outpoint] => vec![self.call_optional("gettxout", build_params(outpoint)).await],
            _ => {
                self.call_batch(
                    "gettxout",
                    &Vec::from_iter(outpoints.iter().map(build_params)),
                )
                .await
            }
        };
        results
            .into_iter()
            .map(|result| Ok(result?.map(convert)))
            .collect()
    }

    /// Returns the block height of each of `txids` that is confirmed (`getrawtransaction` and
    /// `getblockheader`). Fails if the server has no complete transaction index.
    pub async fn get_confirmation_heights(
        &self,
        txids: &[Txid],
    ) -> Result<BTreeMap<Txid, u32>, RpcError> {
        let heights = txids
            .iter()
            .zip(self.query_confirmation_heights(txids).await);
        heights
            .filter_map(|(txid, height)| Some(height.transpose()?.map(|height| (*txid, height))))
            .collect()
    }

    /// Like [`Self::get_confirmation_heights`], with one outcome for each of `txids`.
    pub(crate) async fn query_confirmation_heights(
        &self,
        txids: &[Txid],
    ) -> Vec<Result<Option<u32>, RpcError>> {
        #[derive(Deserialize)]
        struct Header {
            height: u32,
        }
        let params: Vec<_> = txids.iter().map(|txid| json!([txid, true])).collect();
        let locations = self
            .call_batch::<Location>("getrawtransaction", &params)
            .await;
        let hashes = Vec::from_iter(locations.into_iter().map(|location| match location {
            Ok(location) => Ok(location.get_block_hash()),
            Err(RpcError::Rejected {
                code: error_code::NOT_FOUND,
                message,
            }) if (UNCONFIRMED_MESSAGES.iter()).any(|start| message.starts_with(start)) => Ok(None),
            Err(error) => Err(error),
        }));
        let params = Vec::from_iter(hashes.iter().flatten().flatten().map(|hash| json!([hash])));
        let mut headers = (self.call_batch::<Header>("getblockheader", &params).await).into_iter();
        let get_height = |hash: Result<Option<BlockHash>, RpcError>| {
            let header = hash?.and_then(|_| headers.next()).transpose()?;
            Ok(header.map(|header| header.height))
        };
        hashes.into_iter().map(get_height).collect()
    }

    /// Tells whether the transaction index has `txid` in the best chain (`getrawtransaction`).
    pub(crate) async fn is_confirmed(&self, txid: Txid) -> bool {
        (self
            .call_optional::<Location>("getrawtransaction", json!([txid, true]))
            .await)
            .is_ok_and(|location| location.get_block_hash().is_some())
    }

    /// Returns, for each outpoint, the mempool transaction that spends it
    /// (`gettxspendingprevout`).
    pub(crate) async fn query_mempool_spenders(
        &self,
        outpoints: &[OutPoint],
    ) -> Result<Vec<Option<Txid>>, RpcError> {
        #[derive(Deserialize)]
        struct Entry {
            txid: Txid,
            vout: u32,
            spendingtxid: Option<Txid>,
            /// The block of a confirmed spend, which `-txospenderindex` reports too.
            blockhash: Option<BlockHash>,
        }
        if outpoints.is_empty() {
            return Ok(Vec::new());
        }
        let prevouts: Vec<_> = (outpoints.iter())
            .map(|outpoint| json!({"txid": outpoint.txid, "vout": outpoint.vout}))
            .collect();
        let query_spenders =
            |params| self.call_optional::<Vec<Entry>>("gettxspendingprevout", params);
        let entries = match query_spenders(json!([prevouts])).await {
            // The index is being built. Before Core 31 the option itself causes this error.
            Err(error) if error.get_code() == Some(error_code::MISCELLANEOUS) => {
                query_spenders(json!([prevouts, {"mempool_only": true}])).await?
            }
            result => result?,
        };
        // With `-txospenderindex` the entries need not be in the order of the request.
        let spenders = BTreeMap::from_iter(entries.into_iter().map(|entry| {
            let spender = entry.spendingtxid.filter(|_| entry.blockhash.is_none());
            (OutPoint::new(entry.txid, entry.vout), spender)
        }));
        let get_spender = |outpoint| {
            spenders.get(outpoint).copied().ok_or_else(|| {
                RpcError::Malformed(format!("gettxspendingprevout has no entry for {outpoint}"))
            })
        };
        outpoints.iter().map(get_spender).collect()
    }

    /// Returns the mempool entry of `txid` (`getmempoolentry`).
    pub async fn get_mempool_entry(&self, txid: Txid) -> Result<MempoolEntry, RpcError> {
        self.call_optional("getmempoolentry", json!([txid])).await
    }

    /// Returns the mempool or confirmed transaction `txid` (`getrawtransaction`).
    pub async fn get_transaction(&self, txid: Txid) -> Result<Transaction, RpcError> {
        let encoded: String = self
            .call_optional("getrawtransaction", json!([txid, false]))
            .await?;
        deserialize_hex(&encoded).map_err(RpcError::from_malformed)
    }

    /// Returns the unspent outputs that pay `scripts` (`scantxoutset`).
    pub async fn find_unspent_outputs(
        &self,
        scripts: &[ScriptBuf],
    ) -> Result<Vec<(OutPoint, TxOut)>, RpcError> {
        let build_output = |entry: WalletEntry| TxOut {
            value: entry.value,
            script_pubkey: scripts[entry.script_index].clone(),
        };
        let entries = self.scan_scripts(scripts).await?.outputs.into_iter();
        Ok(entries
            .map(|(outpoint, entry)| (outpoint, build_output(entry)))
            .collect())
    }

    /// Like [`Self::find_unspent_outputs`], with the heights and the tip.
    pub(crate) async fn scan_scripts(&self, scripts: &[ScriptBuf]) -> Result<ScriptScan, RpcError> {
        #[derive(Deserialize)]
        struct Scan {
            success: bool,
            height: u32,
            bestblock: BlockHash,
            unspents: Vec<Entry>,
        }
        #[derive(Deserialize)]
        struct Entry {
            txid: Txid,
            vout: u32,
            #[serde(with = "as_btc")]
            amount: Amount,
            height: u32,
            #[serde(rename = "scriptPubKey")]
            script_pubkey: ScriptBuf,
            #[serde(default)]
            coinbase: bool,
        }
        let descriptors = (scripts.iter()).map(|script| format!("raw({})", script.to_hex_string()));
        let params = json!(["start", Vec::from_iter(descriptors)]);
        let scan: Scan = self
            .with_timeout(SCAN_TIMEOUT)
            .call("scantxoutset", params)
            .await?;
        if !scan.success {
            return Err(RpcError::Unreachable("scantxoutset was aborted".into()));
        }
        let outputs = (scan.unspents.into_iter())
            .filter_map(|entry| {
                let output = WalletEntry {
                    script_index: scripts
                        .iter()
                        .position(|script| *script == entry.script_pubkey)?,
                    value: entry.amount,
                    height: entry.height,
                    spend_height: None,
                    is_coinbase: entry.coinbase,
                };
                Some((OutPoint::new(entry.txid, entry.vout), output))
            })
            .collect();
        Ok(ScriptScan {
            tip_height: scan.height,
            tip_hash: scan.bestblock,
            outputs,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mempool_entry_has_its_size_under_either_name() {
        let parse_vsize = |names: &[&str]| {
            let fees = json!({"base": 0.00001, "ancestor": 0.00001, "descendant": 0.00001});
            let mut entry =
                json!({"height": 1, "ancestorsize": 1, "descendantsize": 1, "fees": fees});
            names.iter().for_each(|name| entry[name] = json!(150));
            Some(serde_json::from_value::<MempoolEntry>(entry).ok()?.vsize)
        };
        assert_eq!(parse_vsize(&["vsize"]), Some(150));
        assert_eq!(parse_vsize(&["vsize", "vsize_adjusted"]), Some(150));
        assert_eq!(parse_vsize(&["vsize_adjusted"]), Some(150));
        assert_eq!(parse_vsize(&["vsize_bip141"]), None);
    }
}
