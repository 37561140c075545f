//! The canonical encoding of index entries as of one block. Every voter whose chain has that block
//! computes the same bytes, however it has learned them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::chain_sync::{Consensus, EntryKey};

use crate::index::{Index, MAX_LEVEL, WalletEntry};
use crate::state::State;

#[derive(BorshSerialize, BorshDeserialize)]
struct Output {
    output: Consensus<TxOut>,
    height: u32,
    is_coinbase: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum FundingContent {
    Absent,
    Unspent(Output),
    /// The spends with their heights, by level and then by txid.
    Spent(Vec<(Consensus<Transaction>, u32)>),
}

type AccountsContent = Vec<(Consensus<OutPoint>, Output)>;

/// Returns the content of `key` as of the block of `state` at `height`, if `state` has all of it.
pub(crate) fn encode_entry(
    state: &State,
    wallet_scripts: &[ScriptBuf],
    key: EntryKey,
    height: u32,
) -> Option<Vec<u8>> {
    match key {
        EntryKey::Accounts => borsh::to_vec(&read_accounts(state, wallet_scripts, height)?),
        EntryKey::Funding {
            outpoint,
            min_height,
        } => borsh::to_vec(&read_funding(state, outpoint.0, min_height, height)?),
    }
    .ok()
}

/// Returns an index that has only `key`.
pub(crate) fn decode_entry(
    wallet_scripts: &[ScriptBuf],
    key: EntryKey,
    content: &[u8],
) -> io::Result<Index> {
    let mut index = Index::default();
    let EntryKey::Funding { outpoint, .. } = key else {
        for (outpoint, found) in borsh::from_slice::<AccountsContent>(content)? {
            let Consensus(output) = found.output;
            let script_index = (wallet_scripts.iter())
                .position(|script| *script == output.script_pubkey)
                .ok_or_else(|| io::Error::other("an output pays no tracked script"))?;
            let entry = WalletEntry {
                script_index,
                value: output.value,
                height: found.height,
                spend_height: None,
                is_coinbase: found.is_coinbase,
            };
            index.wallet.insert(outpoint.0, entry);
        }
        return Ok(index);
    };
    let root = index.entries.entry(outpoint.0).or_default();
    match borsh::from_slice(content)? {
        FundingContent::Absent => {}
        FundingContent::Unspent(found) => {
            root.output = Some((found.output.0, found.height));
            root.is_coinbase = found.is_coinbase;
        }
        FundingContent::Spent(spends) => {
            for (Consensus(spend), height) in spends {
                index.connect_block(&vec![(spend.compute_txid(), Arc::new(spend))], height, &[]);
            }
        }
    }
    Ok(index)
}

fn read_accounts(
    state: &State,
    wallet_scripts: &[ScriptBuf],
    height: u32,
) -> Option<AccountsContent> {
    // A scan lacks the outputs that were spent before it.
    (state.wallet_scan_height).filter(|scan_height| *scan_height <= height)?;
    let unspent = state.index.wallet.iter().filter(|(_, entry)| {
        entry.height <= height && (entry.spend_height).is_none_or(|spent| spent > height)
    });
    Some(Vec::from_iter(unspent.map(|(outpoint, entry)| {
        let output = Consensus(TxOut {
            value: entry.value,
            script_pubkey: wallet_scripts[entry.script_index].clone(),
        });
        let found = Output {
            output,
            height: entry.height,
            is_coinbase: entry.is_coinbase,
        };
        (Consensus(*outpoint), found)
    })))
}

fn read_funding(
    state: &State,
    outpoint: OutPoint,
    min_height: u32,
    height: u32,
) -> Option<FundingContent> {
    if !state.index.is_root(&outpoint) || state.searches.contains_key(&outpoint) {
        return None;
    }
    let entry = state.index.entries.get(&outpoint)?;
    let is_covered = |block_height: &u32| (min_height..=height).contains(block_height);
    match (&entry.output, &entry.spend) {
        (_, Some((_, spent))) if is_covered(spent) => (state.index.has_history(&outpoint))
            .then(|| FundingContent::Spent(list_spends(&state.index, outpoint, height))),
        (_, Some((_, spent))) if *spent < min_height => Some(FundingContent::Absent),
        (Some((output, created)), _) if is_covered(created) => {
            Some(FundingContent::Unspent(Output {
                output: Consensus(output.clone()),
                height: *created,
                is_coinbase: entry.is_coinbase,
            }))
        }
        (Some(_), _) => Some(FundingContent::Absent),
        // The search has found only a later spend.
        (None, Some(_)) => None,
        (None, None) => (state.get_min_funding_height(&outpoint) <= min_height)
            .then_some(FundingContent::Absent),
    }
}

fn list_spends(index: &Index, root: OutPoint, height: u32) -> Vec<(Consensus<Transaction>, u32)> {
    let (mut outpoints, mut listed) = (BTreeSet::from([root]), Vec::new());
    for _ in 0..=MAX_LEVEL {
        let mut spends = BTreeMap::new();
        // One transaction can spend a thousand of the outpoints, and is hashed once.
        let mut visited = BTreeSet::new();
        for outpoint in std::mem::take(&mut outpoints) {
            if let Some((spend, spent)) = index
                .entries
                .get(&outpoint)
                .and_then(|entry| entry.spend.as_ref())
                && *spent <= height
                && visited.insert(Arc::as_ptr(spend))
            {
                spends.insert(spend.compute_txid(), (spend, *spent));
            }
        }
        for (txid, (spend, spent)) in spends {
            outpoints.extend((0..spend.output.len() as u32).map(|vout| OutPoint::new(txid, vout)));
            listed.push((Consensus(Transaction::clone(spend)), spent));
        }
    }
    listed
}
