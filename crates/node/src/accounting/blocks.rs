//! Derives the entries of on-chain transactions from blocks at depth, whoever broadcast them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use bitcoin::opcodes::all::OP_CSV;
use bitcoin::script::Instruction;
use bitcoin::secp256k1::{Secp256k1, XOnlyPublicKey};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{BlockHash, OutPoint, Transaction, TxIn, TxOut, taproot};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::wire::ChannelId;
use lnquorum_channel::{ANCHOR_SAT, OutputKind, Side};
use lnquorum_ledger::{ChainTracker, LedgerView, RpcError};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{Channel, Phase, Slot, SlotState};

use super::entry::EntryKey;
use super::{
    AccountKind, Accounting, ENTRY_TABLE, Entry, EntryKind, FIRST_TIP_TABLE, HEIGHT_TABLE,
    OUTPUT_TABLE, Origin, encode_entry, encode_write, read_table,
};
use crate::node::Node;
use crate::payment_store::{PaymentStore, Write};

const RETRY_DELAY: Duration = Duration::from_secs(5);
/// How long the scan waits for the closing transactions whose owners are not stored.
const CLOSE_LOOK_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// The top byte of the input's sequence in a BOLT 3 commitment transaction.
const COMMITMENT_SEQUENCE_TAG: u32 = 0x80;
const ACCOUNTS: [(&[Account], AccountKind); 2] = [
    (&[Account::Wallet], AccountKind::Wallet),
    (&Account::RESERVE, AccountKind::FeeReserve),
];

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Output {
    owner: Owner,
    amount_msat: i64,
}

impl Output {
    fn is_anchor(&self) -> bool {
        self.amount_msat <= ANCHOR_SAT.cast_signed() * 1000
    }

    /// Tells whether `input`, which spends this output of a force close, counts as our claim.
    fn is_own_claim(&self, input: &TxIn) -> bool {
        // We spend an anchor only together with an account's output.
        !self.is_anchor()
            && match self.owner {
                Owner::IdentifiedCommitment(_, side) | Owner::IdentifiedSecondStage(_, side) => {
                    is_owner_spend(input) == (side == Side::Local)
                }
                _ => true,
            }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Owner {
    Account(AccountKind),
    /// Either party, on a commitment of this channel whose owner is unknown.
    Commitment(Slot),
    /// Either party, on an HTLC transaction that spends such an output.
    SecondStage(Slot),
    /// Either party, on a commitment of this side.
    IdentifiedCommitment(Slot, Side),
    /// Either party, on an HTLC transaction that spends such an output.
    IdentifiedSecondStage(Slot, Side),
}

impl Owner {
    /// Returns the owner of the outputs of `commitment`, which closes the channel of `state`.
    fn from_commitment(state: &SlotState, commitment: &Transaction) -> Self {
        match identify_commitment(state, commitment) {
            Some(side) => Self::IdentifiedCommitment(state.slot, side),
            None => Self::Commitment(state.slot),
        }
    }

    /// Returns the channel whose commitment has an unknown owner. Format 4 stored no owner.
    fn find_unidentified_slot(self) -> Option<Slot> {
        match self {
            Self::Commitment(slot) | Self::SecondStage(slot) => Some(slot),
            _ => None,
        }
    }

    /// Returns the owner of the outputs of an HTLC transaction that spends an output of `self`.
    fn get_second_stage(self) -> Option<Self> {
        match self {
            Self::Commitment(slot) => Some(Self::SecondStage(slot)),
            Self::IdentifiedCommitment(slot, side) => Some(Self::IdentifiedSecondStage(slot, side)),
            _ => None,
        }
    }
}

type Outputs = BTreeMap<Consensus<OutPoint>, Output>;

/// The block whose unspent outputs are the opening balances.
#[derive(BorshSerialize, BorshDeserialize)]
struct FirstTip {
    hash: Consensus<BlockHash>,
    entry_keys: Vec<EntryKey>,
}

struct Scanner {
    node: Arc<Node>,
    outputs: Outputs,
    /// `None` once the scan has passed it, so that it has `confirmation_depth`.
    first_tip: Option<FirstTip>,
    /// The writes of the current block.
    writes: Vec<Write>,
}

/// Records each block that reaches `confirmation_depth`. Fails if the stored state cannot be read.
pub(crate) async fn scan_blocks(node: Arc<Node>) -> io::Result<()> {
    let (height, outputs, first_tip) = node.accounting.store.run_blocking(read_progress).await?;
    let mut changes = node.chain_tracker.subscribe_changes();
    let mut scanner = Scanner {
        node,
        outputs,
        first_tip,
        writes: Vec::new(),
    };
    scanner.identify_stored_closes().await;
    let mut height = match height {
        Some(height) => height,
        None => scanner.record_opening_balances().await,
    };
    loop {
        if let Err(error) = scanner.scan_new_blocks(&mut height).await {
            tracing::warn!(height, %error, "the history cannot read the next block");
            tokio::time::sleep(RETRY_DELAY).await;
        } else if changes.changed().await.is_err() {
            return Ok(());
        }
    }
}

impl Accounting {
    /// For the fuzzer: decodes the tables that only the block scanner reads.
    #[doc(hidden)]
    pub fn check_scanner_tables(&self) -> io::Result<()> {
        read_progress(&self.store).map(drop)
    }
}

/// Returns the last scanned height, the outputs tracked at it, and its block if the history began
/// there. It blocks on the disk.
fn read_progress(store: &PaymentStore) -> io::Result<(Option<u32>, Outputs, Option<FirstTip>)> {
    let height = read_table::<(), _>(store, HEIGHT_TABLE)?.remove(&());
    let first_tip = read_table::<(), _>(store, FIRST_TIP_TABLE)?.remove(&());
    Ok((height, read_table(store, OUTPUT_TABLE)?, first_tip))
}

impl Scanner {
    /// Stores the owner of each commitment that lacks one, if the ledger still has that commitment.
    async fn identify_stored_closes(&mut self) {
        let outpoints = Vec::from_iter(self.outputs.values().filter_map(|output| {
            let slot = output.owner.find_unidentified_slot()?;
            let handle = self.node.registry.find_by_slot(slot)?;
            (!output.is_anchor()).then(|| handle.setup.context.parameters().funding_outpoint)
        }));
        if !outpoints.is_empty() {
            let look_up = self.node.chain_tracker.wait_for_outpoints(&outpoints);
            drop(tokio::time::timeout(CLOSE_LOOK_UP_TIMEOUT, look_up).await);
            for (Consensus(outpoint), output) in self.outputs.clone() {
                if let Some(owner) = self.identify_owner(output.owner) {
                    self.track_output(outpoint, owner, output.amount_msat);
                }
            }
            (self.node.accounting).queue_writes(mem::take(&mut self.writes));
        }
    }

    /// Returns an unidentified `owner` with its side, if the ledger view has the commitment.
    fn identify_owner(&self, owner: Owner) -> Option<Owner> {
        let handle = (self.node.registry).find_by_slot(owner.find_unidentified_slot()?)?;
        let outpoint = handle.setup.context.parameters().funding_outpoint;
        let commitment = self
            .node
            .chain_tracker
            .get_spend(&outpoint)
            .into_found()?
            .transaction;
        let identified = Owner::from_commitment(&handle.get_state(), &commitment);
        match owner {
            Owner::SecondStage(_) => identified.get_second_stage(),
            _ => Some(identified),
        }
    }

    /// Begins the history again if a reorganization has replaced its first block. Only the opening
    /// balances and the closes before them are recorded then.
    async fn replace_stale_first_tip(&mut self, height: &mut u32) -> Result<(), RpcError> {
        let chain_tracker = &self.node.chain_tracker;
        if self.first_tip.is_none() || chain_tracker.get_height() < Some(*height) {
            return Ok(());
        }
        let hash = chain_tracker.get_rpc().get_block_hash(*height).await?;
        let Some(stale) = self.first_tip.take_if(|tip| tip.hash.0 != hash) else {
            return Ok(());
        };
        let entries =
            (stale.entry_keys.iter()).map(|key| encode_write(ENTRY_TABLE, key, None::<()>));
        let outputs = (mem::take(&mut self.outputs).into_keys())
            .map(|key| encode_write(OUTPUT_TABLE, key, None::<()>));
        let progress =
            [HEIGHT_TABLE, FIRST_TIP_TABLE].map(|table| encode_write(table, (), None::<()>));
        (self.node.accounting).remove_closes(entries.chain(outputs).chain(progress).collect());
        *height = self.record_opening_balances().await;
        Ok(())
    }

    /// Starts the history at the chain tracker's tip, and returns that height.
    async fn record_opening_balances(&mut self) -> u32 {
        let node = self.node.clone();
        let (chain_tracker, cluster) = (&node.chain_tracker, node.client.cluster());
        let ((height, hash), accounts, closes) = loop {
            chain_tracker.wait_until_synced().await;
            let tip = chain_tracker.get_tip();
            let accounts = ACCOUNTS.map(|(accounts, kind)| {
                let outputs = (accounts.iter()).flat_map(|&account| {
                    chain_tracker.list_wallet_outputs(cluster.get_script(account))
                });
                (kind, Vec::from_iter(outputs))
            });
            let closes =
                Vec::from_iter(chain_tracker.list_spent_outpoints().into_iter().filter_map(
                    |outpoint| {
                        let state = self.find_channel(outpoint)?;
                        Some((
                            outpoint,
                            list_unspent_close_outputs(chain_tracker, &state, outpoint),
                        ))
                    },
                ));
            if let Some(tip) = tip.filter(|_| chain_tracker.get_tip() == tip) {
                break (tip, accounts, closes);
            }
        };
        let time_s = node.client.get_time_s();
        let mut first_tip = FirstTip {
            hash: Consensus(hash),
            entry_keys: Vec::new(),
        };
        for (account, outputs) in accounts {
            let mut entry = Entry::new(
                time_s,
                EntryKind::OpeningBalance,
                account,
                None,
                Origin::Balance,
                0,
            );
            for (outpoint, amount) in outputs {
                entry.value.amount_msat += convert_to_msat(amount);
                self.track_output(outpoint, Owner::Account(account), convert_to_msat(amount));
            }
            self.writes.push(encode_entry(&entry));
            first_tip.entry_keys.push(entry.key);
        }
        (self.writes).push(encode_write(FIRST_TIP_TABLE, (), Some(&first_tip)));
        self.first_tip = Some(first_tip);
        for (outpoint, outputs) in closes {
            if let Some((entry, funding)) = self.close_account(outpoint, None, time_s) {
                self.record_close(&funding.state, entry);
                for (outpoint, output) in outputs {
                    // An output of an account is already in its opening balance.
                    if !self.outputs.contains_key(&Consensus(outpoint)) {
                        self.track_output(outpoint, output.owner, output.amount_msat);
                    }
                }
            }
        }
        self.finish_block(height);
        height
    }

    async fn scan_new_blocks(&mut self, height: &mut u32) -> Result<(), RpcError> {
        let chain_tracker = self.node.chain_tracker.clone();
        let depth = self.node.client.get_settings().limits.confirmation_depth;
        loop {
            // Read first, so that the first tip is checked at this depth or more.
            let tip_height = chain_tracker.get_height();
            self.replace_stale_first_tip(height).await?;
            if tip_height < Some(height.saturating_add(depth.max(1))) {
                return Ok(());
            }
            let hash = chain_tracker.get_rpc().get_block_hash(*height + 1).await?;
            let block = chain_tracker.get_rpc().get_block(hash).await?;
            if self.first_tip.take().is_some() {
                (self.writes).push(encode_write(FIRST_TIP_TABLE, (), None::<()>));
            }
            for transaction in &block.txdata {
                self.record_transaction(transaction, block.header.time.into());
            }
            *height += 1;
            self.finish_block(*height);
        }
    }

    fn finish_block(&mut self, height: u32) {
        self.writes
            .push(encode_write(HEIGHT_TABLE, (), Some(height)));
        self.node
            .accounting
            .queue_writes(mem::take(&mut self.writes));
    }

    /// Writes an entry for each account that `transaction` changes. The first one has the fee.
    fn record_transaction(&mut self, transaction: &Transaction, time_s: u64) {
        let node = self.node.clone();
        let find_account = |script| {
            let is_paid = |&account: &Account| node.client.cluster().get_script(account) == script;
            (ACCOUNTS.into_iter())
                .find_map(|(accounts, kind)| accounts.iter().any(is_paid).then_some(kind))
        };
        let mut outpoints = transaction.input.iter().map(|input| input.previous_output);
        let is_known = |outpoint| {
            self.outputs.contains_key(&Consensus(outpoint)) || self.find_channel(outpoint).is_some()
        };
        if !outpoints.any(is_known)
            && (transaction.output.iter())
                .all(|output| find_account(&output.script_pubkey).is_none())
        {
            return;
        }
        let txid = transaction.compute_txid();
        let origin = Origin::Transaction(Consensus(txid));

        let mut changes_msat = BTreeMap::<AccountKind, i64>::new();
        let (mut slot, mut closed, mut commitment_owner) = (None, None, None);
        let mut second_stage_owners = BTreeMap::new();
        // `None` if a foreign input contributes to the fee.
        let mut fee_msat = Some(0);
        let mut has_own_claim = false;
        for (index, input) in (0..).zip(&transaction.input) {
            let (outpoint, mut amount_msat) = (input.previous_output, None);
            if let Some(mut output) = self.outputs.remove(&Consensus(outpoint)) {
                // The look-up at the start may have timed out.
                output.owner = self.identify_owner(output.owner).unwrap_or(output.owner);
                self.writes.push(encode_write(
                    OUTPUT_TABLE,
                    Consensus(outpoint),
                    None::<Output>,
                ));
                amount_msat = Some(output.amount_msat);
                match output.owner {
                    Owner::Account(account) => {
                        *changes_msat.entry(account).or_default() -= output.amount_msat
                    }
                    Owner::Commitment(owner)
                    | Owner::SecondStage(owner)
                    | Owner::IdentifiedCommitment(owner, _)
                    | Owner::IdentifiedSecondStage(owner, _) => {
                        slot = Some(owner);
                        has_own_claim |= output.is_own_claim(input);
                    }
                }
                if let Some(owner) = output.owner.get_second_stage()
                    && has_two_signatures(input)
                {
                    second_stage_owners.insert(index, owner);
                }
            } else if let Some((entry, funding)) =
                self.close_account(outpoint, Some(transaction), time_s)
            {
                (slot, amount_msat) = (entry.key.slot, Some(funding.amount_msat));
                let is_commitment = has_commitment_sequence(transaction);
                commitment_owner =
                    is_commitment.then(|| Owner::from_commitment(&funding.state, transaction));
                closed = Some((entry, funding, is_commitment));
            }
            fee_msat = fee_msat
                .zip(amount_msat)
                .map(|(total, amount)| total + amount);
        }

        let has_account_input = !changes_msat.is_empty();
        if !has_own_claim && !has_account_input && closed.is_none() {
            // The peer's claim can pay an account's script, like any deposit.
            (slot, fee_msat) = (None, None);
        }
        let mut spend_kind = EntryKind::Transfer;
        let mut funded = Vec::new();
        for (vout, output) in (0..).zip(&transaction.output) {
            let (outpoint, amount_msat) = (OutPoint { txid, vout }, convert_to_msat(output.value));
            fee_msat = fee_msat.map(|total| total - amount_msat);
            if let Some(account) = find_account(&output.script_pubkey) {
                // A reorganization can confirm an output of the opening balance again.
                if self.track_output(outpoint, Owner::Account(account), amount_msat) {
                    *changes_msat.entry(account).or_default() += amount_msat;
                }
            } else if let Some(owner) = commitment_owner.or(second_stage_owners.remove(&vout)) {
                self.track_output(outpoint, owner, amount_msat);
            } else if let Some(state) = self.find_channel(outpoint)
                && let Some(channel) = &state.channel
                && channel.setup.context.build_funding_output() == *output
            {
                spend_kind = EntryKind::ChannelOpen;
                funded.push((state.slot, amount_msat));
            } else {
                spend_kind = EntryKind::Withdrawal;
            }
        }

        let kind = match (slot.is_some(), has_account_input) {
            _ if closed.is_some() => EntryKind::ChannelClose,
            (true, true) => EntryKind::FeeBump,
            (true, false) => EntryKind::Sweep,
            (false, true) => spend_kind,
            (false, false) => EntryKind::Deposit,
        };
        let mut entries = Vec::new();
        if let Some((entry, funding, is_commitment)) = &closed {
            fee_msat = match is_commitment {
                true => fee_msat.filter(|_| funding.funder == Side::Local),
                false => Some(-entry.value.amount_msat - changes_msat.values().sum::<i64>()),
            };
            entries.push(entry.clone());
        }
        entries.extend(changes_msat.into_iter().map(|(account, amount_msat)| {
            Entry::new(
                time_s,
                kind,
                account,
                slot.or(funded.first().map(|&(slot, _)| slot)),
                origin,
                amount_msat,
            )
        }));
        if let Some(first) = entries.first_mut() {
            first.value.fee_msat = -fee_msat.unwrap_or(0);
        }
        if let ([entry], EntryKind::ChannelOpen) = (&entries[..], kind) {
            entries = split_funding_entry(entry, &funded);
        }
        if let Some((_, funding, _)) = closed {
            self.record_close(&funding.state, entries.remove(0));
        }
        self.writes.extend(entries.iter().map(encode_entry));
    }

    fn record_close(&self, state: &SlotState, entry: Entry) {
        if let Some(channel) = &state.channel {
            self.node.accounting.record_close(state, channel, entry);
        }
    }

    /// Returns whether `outpoint` is new.
    fn track_output(&mut self, outpoint: OutPoint, owner: Owner, amount_msat: i64) -> bool {
        let (key, output) = (Consensus(outpoint), Output { owner, amount_msat });
        self.writes
            .push(encode_write(OUTPUT_TABLE, key, Some(output)));
        self.outputs.insert(key, output).is_none()
    }

    /// Returns the state of the channel that `outpoint` funds.
    fn find_channel(&self, outpoint: OutPoint) -> Option<Arc<SlotState>> {
        let channel_id = ChannelId::from_funding_outpoint(&outpoint);
        let handle = self.node.registry.find_by_id(&channel_id)?;
        (handle.setup.context.parameters().funding_outpoint == outpoint).then(|| handle.get_state())
    }

    /// Returns the entry that empties the channel that `outpoint` funds. `spend` is `None` if it
    /// confirmed before the history began.
    fn close_account(
        &self,
        outpoint: OutPoint,
        spend: Option<&Transaction>,
        time_s: u64,
    ) -> Option<(Entry, Funding)> {
        let state = self.find_channel(outpoint)?;
        let channel = state.channel.as_ref()?;
        if !is_known_funded(channel)
            && !self
                .node
                .accounting
                .channel_ids
                .lock()
                .contains_key(&state.slot)
        {
            let earlier = self.node.chain_tracker.get_spend(&outpoint).into_found();
            let close = spend.or(earlier.as_ref().map(|spend| &*spend.transaction))?;
            verify_funding_spend(close, &channel.setup.context.build_funding_output())?;
        }
        let origin = spend.map_or(Origin::Balance, |spend| {
            Origin::Transaction(Consensus(spend.compute_txid()))
        });
        let amount_msat = -channel.local_balance_msat.cast_signed();
        let entry = Entry::new(
            time_s,
            EntryKind::ChannelClose,
            AccountKind::Channel,
            Some(state.slot),
            origin,
            amount_msat,
        );
        let funding = Funding {
            state: state.clone(),
            funder: channel.parameters().funder,
            amount_msat: channel.parameters().funding_sat.cast_signed() * 1000,
        };
        Some((entry, funding))
    }
}

struct Funding {
    state: Arc<SlotState>,
    funder: Side,
    amount_msat: i64,
}

/// Divides the wallet's `entry` of a funding among `channels`, which are slots with their capacities.
/// They pay equal parts of the fee, and the first also the remainder.
fn split_funding_entry(entry: &Entry, channels: &[(Slot, i64)]) -> Vec<Entry> {
    let fee_msat = entry.value.fee_msat / channels.len() as i64;
    let mut entries = vec![entry.clone()];
    for &(slot, capacity_msat) in &channels[1..] {
        let mut part = entry.clone();
        part.key.slot = Some(slot);
        (part.value.amount_msat, part.value.fee_msat) = (fee_msat - capacity_msat, fee_msat);
        entries[0].value.amount_msat -= part.value.amount_msat;
        entries[0].value.fee_msat -= fee_msat;
        entries.push(part);
    }
    entries
}

fn has_commitment_sequence(transaction: &Transaction) -> bool {
    transaction.input[0].sequence.0 >> 24 == COMMITMENT_SEQUENCE_TAG
}

/// Tells whether `input`, which spends a commitment's output, is that of an HTLC transaction. The
/// counterparty's signature covers only the output at the same index. Any other is the sender's alone.
fn has_two_signatures(input: &TxIn) -> bool {
    // The script and the control block follow the signatures.
    input.witness.len() >= 4
        && (input.witness.iter().take(2))
            .all(|element| taproot::Signature::from_slice(element).is_ok())
}

/// Tells whether the owner of a commitment has made `input`, which spends an output of that commitment
/// or of its HTLC transaction. Only the owner needs both signatures or a delay above one block.
fn is_owner_spend(input: &TxIn) -> bool {
    let is_delayed = input.witness.taproot_leaf_script().is_some_and(|leaf| {
        let instructions = Vec::from_iter(leaf.script.instructions().flatten());
        matches!(instructions[..], [.., delay, Instruction::Op(OP_CSV)] if delay.script_num() > Some(1))
    });
    is_delayed || has_two_signatures(input)
}

/// Returns the owner of `commitment`, if `state` determines it and [`is_owner_spend`] applies.
fn identify_commitment(state: &SlotState, commitment: &Transaction) -> Option<Side> {
    let channel = state.channel.as_ref()?;
    let context = &channel.setup.context;
    channel.check_distinct_keys().ok()?;
    let number = context.extract_commitment_number(commitment)?;
    let remote_point = (number.checked_sub(channel.history.count)).and_then(|index| {
        channel
            .remote_points
            .get(usize::try_from(index).ok()?)
            .copied()
    });
    let local_point = state.get_point(number).map(|point| point.point);
    let has_balance = |&(side, point): &(Side, _)| {
        let kinds = context.classify_outputs(commitment, side, point, &[]);
        (kinds.iter().flatten())
            .any(|kind| matches!(kind, OutputKind::ToLocal | OutputKind::ToRemote))
    };
    let candidates = [(Side::Local, local_point), (Side::Remote, remote_point)];
    let is_held = (state.get_local_commitment(number))
        .and_then(|local| context.build_commitment(&local.content).ok())
        .is_some_and(|local| local.txid == commitment.compute_txid());
    let side = match Vec::from_iter(candidates.into_iter().filter(has_balance))[..] {
        _ if is_held => Side::Local,
        [(side, _)] => side,
        // `state` has the points of our unrevoked commitments, but none that the peer has revoked.
        [] if number < channel.next_remote_number => Side::Remote,
        _ => return None,
    };
    (channel.parameters().get_contest_delay(side) > 1).then_some(side)
}

/// Lists the unspent outputs of the commitment that spends `funding_outpoint`, and of its HTLC transactions.
fn list_unspent_close_outputs(
    chain_tracker: &ChainTracker,
    state: &SlotState,
    funding_outpoint: OutPoint,
) -> Vec<(OutPoint, Output)> {
    let Some(commitment) = (chain_tracker.get_spend(&funding_outpoint).into_found())
        .map(|spend| spend.transaction)
        .filter(|transaction| has_commitment_sequence(transaction))
    else {
        return Vec::new();
    };
    let (txid, owner) = (
        commitment.compute_txid(),
        Owner::from_commitment(state, &commitment),
    );
    let find_unspent_output = |(vout, output): (u32, &TxOut)| {
        let outpoint = OutPoint { txid, vout };
        let Some(spend) = chain_tracker
            .get_spend(&outpoint)
            .into_found()
            .map(|spend| spend.transaction)
        else {
            return Some((outpoint, owner, output.value));
        };
        let ((index, _), output) =
            ((0..).zip(&spend.input).zip(&spend.output)).find(|((_, input), _)| {
                input.previous_output == outpoint && has_two_signatures(input)
            })?;
        let outpoint = OutPoint::new(spend.compute_txid(), index);
        let owner = owner.get_second_stage()?;
        (chain_tracker.get_spend(&outpoint).into_found().is_none()).then_some((
            outpoint,
            owner,
            output.value,
        ))
    };
    ((0..)
        .zip(&commitment.output)
        .filter_map(find_unspent_output))
    .map(|(outpoint, owner, amount)| {
        let amount_msat = convert_to_msat(amount);
        (outpoint, Output { owner, amount_msat })
    })
    .collect()
}

/// Tells whether the state shows that `channel` was ready. Until then, its funding outpoint can be
/// any output that the peer has named, also after a `shutdown`.
pub(crate) fn is_known_funded(channel: &Channel) -> bool {
    channel.phase == Phase::Ready
        || (channel.next_local_htlc_id, channel.next_remote_htlc_id) != (0, 0)
}

/// Returns `None` unless the only input of `spend` is signed for the script and the value of
/// `funding_output`. That proves the spent output without a look-up of its transaction.
fn verify_funding_spend(spend: &Transaction, funding_output: &TxOut) -> Option<()> {
    let signature = taproot::Signature::from_slice(spend.input.first()?.witness.nth(0)?).ok()?;
    let key = XOnlyPublicKey::from_slice(funding_output.script_pubkey.as_bytes().get(2..)?).ok()?;
    let sighash = SighashCache::new(spend)
        .taproot_key_spend_signature_hash(
            0,
            &Prevouts::All(&[funding_output]),
            signature.sighash_type,
        )
        .ok()?;
    (Secp256k1::verification_only().verify_schnorr(&signature.signature, &sighash.into(), &key))
        .ok()
}

/// The supply of 21 million bitcoin is below `i64::MAX` msat.
fn convert_to_msat(amount: bitcoin::Amount) -> i64 {
    amount.to_sat().cast_signed() * 1000
}
