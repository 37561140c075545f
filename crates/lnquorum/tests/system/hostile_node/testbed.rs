//! A 3-of-5 cluster with two witnesses and a watchtower. The attackers have the keys of the node,
//! of devices 0 and 1, and of every peer. Those two devices do not answer the watchtower.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut};
use lnquorum_channel::Side;
use lnquorum_protocol::spend::{
    Account, Purpose, SpendRequest, WalletInput, build_funding_transaction,
};
use lnquorum_protocol::{
    AdminOperation, Approval, Backing, CertifiedState, IncomingHtlcId, LocalUpdate, Operation,
    PaymentCircuit, Proposal, RemoteUpdate, Request, Response, Slot, Update, VoterIndex, VoterKeys,
    VoterStatus,
};
use lnquorum_setup::{Name, VoterDirectory};
use lnquorum_testkit::cluster::{ClusterOptions, LocalCluster, Process, build_fee_outputs};
use lnquorum_testkit::ledger::{Ledger, LedgerClient};
use lnquorum_testkit::mutation::MUTATION_VARIABLE;
use lnquorum_testkit::script::{
    ChannelOptions, Colluder, Coordinator, Counterparty, ScriptError, ScriptedChannel, build_add,
    build_preimage,
};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::AttackResult;
use crate::command::{EXECUTABLE, wait_until};

pub const COLLUDERS: [VoterIndex; 2] = [0, 1];
pub const HONEST_DEVICES: [VoterIndex; 3] = [2, 3, 4];
/// The first three and the last three are the update quorums with the least overlap.
pub const HONEST_VOTERS: [VoterIndex; 5] = [2, 5, 3, 6, 4];

pub const AMOUNT_SAT: u64 = 1_000_000;
pub const AMOUNT_MSAT: u64 = AMOUNT_SAT * 1000;
pub const OUTGOING_EXPIRY: u32 = 250;
pub const INCOMING_EXPIRY: u32 = 300;
pub const DEPOSIT_SAT: u64 = 3_000_000;
pub const RESERVE_SAT: u64 = 9_000_000;
pub const FEE_SAT: u64 = 500;

pub struct Testbed {
    pub node: Coordinator,
    pub channels: BTreeMap<Slot, ScriptedChannel>,
    /// The wallet's initial outputs.
    pub deposits: [WalletInput; 2],
    /// The initial output of the fee reserve's pool.
    pub reserve: WalletInput,
    /// The total of the initial fee outputs. They are at depth once a channel is open.
    pub fee_output_sat: u64,
    /// The outputs from which all funds of both sides descend.
    pub root_outputs: Vec<(OutPoint, TxOut)>,
    /// What the operator owns, before fees.
    pub operator_sat: u64,
    /// The commitment with which a peer closes, if not its last. With `None` it never closes.
    pub closing_indexes: BTreeMap<Slot, Option<usize>>,
    /// A per-commitment secret of the operator that the attackers know.
    pub leaked_secret: Option<[u8; 32]>,
    /// The payments whose preimage a voter or the ledger has seen.
    pub revealed_payments: BTreeSet<u64>,
    pub cluster: LocalCluster,
    pub ledger: LedgerClient,
    pub runtime: Runtime,
    _directory: TempDir,
}

/// Returns the script to which the attackers pay outside a channel.
pub fn build_foreign_script() -> ScriptBuf {
    Counterparty::new(0).build_payout_script()
}

/// Returns the terms of a channel that the wallet can fund.
pub fn build_terms(push_msat: u64) -> ChannelOptions {
    ChannelOptions {
        funding_sat: 2 * AMOUNT_SAT,
        push_msat,
        ..ChannelOptions::default()
    }
}

/// Returns the circuit of payment 0 through `slot`.
pub fn build_circuit(slot: Slot) -> PaymentCircuit {
    PaymentCircuit {
        slot,
        offer_id: 0,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry: OUTGOING_EXPIRY,
    }
}

/// Builds the offered HTLC of `circuit`, which names HTLC `circuit.offer_id` of slot 1 as its backing.
pub fn build_forward(payment_id: u64, circuit: PaymentCircuit) -> LocalUpdate {
    let backing = Backing::Forward(IncomingHtlcId {
        slot: 1,
        htlc_id: circuit.offer_id,
    });
    let funding = (circuit.offer_id, backing);
    build_add(
        payment_id,
        circuit.amount_msat,
        circuit.cltv_expiry,
        funding,
    )
}

/// Builds the settlement of HTLC `id` with the preimage of payment `id`.
pub fn build_fulfill<F>(id: u64) -> Update<F> {
    Update::Fulfill {
        htlc_id: id,
        preimage: build_preimage(id),
    }
}

impl Testbed {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    /// Without `funds_fee_reserve`, the reserve has only its pool.
    pub fn start_with(edit_options: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mutation = std::env::var(MUTATION_VARIABLE).unwrap_or_default();
        let directory = TempDir::new().unwrap();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
        (options.starts_node, options.starts_watchtower) = (false, mutation != "no_watchtower");
        options.limits.fee_reserve_sat = RESERVE_SAT;
        edit_options(&mut options);
        let has_fee_outputs = std::mem::take(&mut options.funds_fee_reserve);
        let mut cluster = LocalCluster::launch(options).unwrap();
        let mut node =
            Coordinator::connect(&cluster.load_coordinator(Name::Node).unwrap()).unwrap();
        for process in COLLUDERS.map(Process::Voter) {
            cluster.kill(process);
            let directory = VoterDirectory::load(&cluster.get_directory(process)).unwrap();
            let keys = VoterKeys {
                identity: directory.identity,
                group_keys: directory.group_keys,
            };
            let colluder = Colluder::new(node.cluster.clone(), keys).unwrap();
            node.colluders.push(Arc::new(colluder));
        }
        let runtime = Runtime::new().unwrap();
        let ledger = runtime
            .block_on(async { LedgerClient::new(&cluster.get_ledger_config()) })
            .unwrap();
        let deposit = TxOut {
            value: Amount::from_sat(DEPOSIT_SAT),
            script_pubkey: node.cluster.wallet_script().clone(),
        };
        let reserve = TxOut {
            value: Amount::from_sat(RESERVE_SAT),
            script_pubkey: node.cluster.get_script(Account::FeeReserve).clone(),
        };
        let mut fee_outputs = build_fee_outputs(&node.cluster);
        fee_outputs.retain(|_| has_fee_outputs);
        let fee_output_sat = fee_outputs.iter().map(|output| output.value.to_sat()).sum();
        let outputs = [vec![deposit.clone(), deposit, reserve], fee_outputs].concat();
        runtime.block_on(ledger.set_split_rejection(true)).unwrap();
        let outpoints = runtime.block_on(ledger.fund(&outputs)).unwrap();
        let mut testbed = Self {
            node,
            channels: BTreeMap::new(),
            deposits: [0, 1].map(|index| WalletInput {
                outpoint: outpoints[index],
                value_sat: DEPOSIT_SAT,
            }),
            reserve: WalletInput {
                outpoint: outpoints[2],
                value_sat: RESERVE_SAT,
            },
            root_outputs: Vec::from_iter(outpoints.into_iter().zip(outputs)),
            fee_output_sat,
            operator_sat: 2 * DEPOSIT_SAT + RESERVE_SAT + fee_output_sat,
            closing_indexes: BTreeMap::new(),
            leaked_secret: None,
            revealed_payments: BTreeSet::new(),
            cluster,
            ledger,
            runtime,
            _directory: directory,
        };
        testbed.relay_reports();
        testbed.mine(1);
        testbed
    }

    /// Targets all honest voters, and relays reports until none is starting.
    pub fn relay_reports(&mut self) {
        self.node.targets = HONEST_VOTERS.into();
        wait_until("all voters have started", || {
            self.node.relay_reports();
            self.has_status_everywhere(|status| status.reporters.is_none())
        });
    }

    fn has_status_everywhere(&mut self, is_expected: impl Fn(&VoterStatus) -> bool) -> bool {
        HONEST_VOTERS.into_iter().all(|voter| {
            let response = self.node.call(voter, Request::GetStatus);
            matches!(response, Some(Response::Status(status)) if is_expected(&status))
        })
    }

    /// Polls `is_done` until it is true, or until the watchtower, if it runs, has done all that it
    /// can at the current height.
    pub fn wait_for_watchtower(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        if self.cluster.get_pid(Process::Watchtower).is_none() {
            return;
        }
        let (height, mut observer) = (self.mine(0), self.cluster.observe_passes().unwrap());
        while !is_done(self) && !observer.is_settled(height).unwrap() {
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Mines from the mempool, and returns the height once every honest voter has reached it.
    pub fn mine(&mut self, block_count: u32) -> u32 {
        let height = (self.runtime.block_on(self.ledger.mine(block_count))).unwrap();
        wait_until("the voters have the last block", || {
            self.has_status_everywhere(|status| status.ledger_height == Some(height))
        });
        height
    }

    pub fn mine_to_height(&mut self, height: u32) {
        let block_count = height.saturating_sub(self.mine(0));
        self.mine(block_count);
    }

    /// Mines a block with only `transaction`, so the attackers win every race with the mempool.
    /// Returns whether it is valid.
    pub fn mine_transaction(&self, transaction: &Transaction) -> bool {
        let transactions = std::slice::from_ref(transaction);
        (self.runtime)
            .block_on(self.ledger.mine_transactions(transactions))
            .is_ok()
    }

    /// Opens slots 1 to `count`, with the default terms.
    pub fn open_channels(&mut self, count: Slot) -> AttackResult {
        (1..=count).try_for_each(|slot| self.open_channel(slot, ChannelOptions::default()))
    }

    /// Opens a channel that the peer funds.
    pub fn open_channel(&mut self, slot: Slot, terms: ChannelOptions) -> AttackResult {
        let mut root_output = None;
        let channel = ScriptedChannel::open(&mut self.node, slot, terms, |output| {
            let outpoints =
                (self.runtime).block_on(self.ledger.fund(std::slice::from_ref(&output)));
            root_output.insert((outpoints.unwrap()[0], output)).0
        })?;
        self.channels.insert(slot, channel);
        self.root_outputs.extend(root_output);
        self.operator_sat += terms.push_msat / 1000;
        self.mine(3);
        Ok(())
    }

    /// Opens a channel on a transaction that spends both deposits with a fee of [`FEE_SAT`], and
    /// has the devices sign one with `signed_fee_sat`.
    pub fn fund_channel(
        &mut self,
        slot: Slot,
        terms: ChannelOptions,
        signed_fee_sat: u64,
    ) -> AttackResult {
        let (cluster, inputs, funder) = (self.node.cluster.clone(), self.deposits, Side::Local);
        let terms = ChannelOptions { funder, ..terms };
        let channel = ScriptedChannel::open(&mut self.node, slot, terms, |output| {
            let transaction = build_funding_transaction(&cluster, vec![output], &inputs, FEE_SAT);
            OutPoint::new(transaction.unwrap().compute_txid(), 0)
        })?;
        self.channels.insert(slot, channel);
        self.spend(Purpose::Funding(vec![slot]), &inputs, signed_fee_sat)?;
        self.mine(2);
        Ok(())
    }

    /// Has the devices sign a transaction.
    pub fn sign_spend(
        &mut self,
        purpose: Purpose,
        wallet_inputs: &[WalletInput],
        fee_sat: u64,
    ) -> Result<Transaction, ScriptError> {
        let request = SpendRequest {
            account: Account::Wallet,
            purpose,
            wallet_inputs: wallet_inputs.to_vec(),
            fee_sat,
        };
        self.node.sign_spend(request, &Ledger::new(), 0)
    }

    /// Has the devices sign a transaction, and mines it.
    pub fn spend(
        &mut self,
        purpose: Purpose,
        inputs: &[WalletInput],
        fee_sat: u64,
    ) -> AttackResult {
        let transaction = self.sign_spend(purpose, inputs, fee_sat)?;
        assert!(self.mine_transaction(&transaction));
        Ok(())
    }

    /// Returns the approval of `admin_operation` by the consoles of `devices`.
    pub fn approve_admin_operation(
        &self,
        admin_operation: AdminOperation,
        devices: &[VoterIndex],
    ) -> Approval {
        let mut approval = Approval::new(Proposal {
            expires_at_s: u32::MAX.into(),
            admin_operation,
        });
        for &device in devices {
            let path = self.cluster.get_directory(Process::Voter(device));
            let identity = VoterDirectory::load(&path).unwrap().identity;
            approval.add_vote(&self.node.cluster, device, &identity);
        }
        approval
    }

    /// Sends `request` to every honest voter, and ignores the responses.
    pub fn send_to_voters(&mut self, request: &Request) {
        for voter in HONEST_VOTERS {
            self.node.call(voter, request.clone());
        }
    }

    pub fn get_channel(&mut self, slot: Slot) -> (&mut ScriptedChannel, &mut Coordinator) {
        (self.channels.get_mut(&slot).unwrap(), &mut self.node)
    }

    pub fn submit(&mut self, slot: Slot, operation: Operation) -> AttackResult {
        self.node.submit(slot, vec![operation]).map(drop)
    }

    /// Gives the peer our signatures from the vote-locked outputs of a step that ends with
    /// `SignRemote(update)`. Returns the certificate, which no voter gets.
    pub fn sign_with_hidden_certificate(
        &mut self,
        slot: Slot,
        mut operations: Vec<Operation>,
        update: LocalUpdate,
    ) -> Result<Arc<CertifiedState>, ScriptError> {
        let (channel, node) = self.get_channel(slot);
        operations.push(channel.build_sign_remote(node, vec![update])?);
        let step = node.prepare_step(slot, operations);
        let peer_nonce = channel.peer.generate_nonce()?;
        let (ballot, _, signatures) = node.collect_locked_outputs(&step, Some(peer_nonce))?;
        let parent = node.certified[&slot].clone();
        let certified = node.certify_step(&step, &ballot)?;
        node.certified.insert(slot, parent);
        (channel.peer).receive_commitment(&certified.state, signatures.unwrap())?;
        Ok(certified)
    }

    pub fn send_update(&mut self, slot: Slot, update: LocalUpdate) -> AttackResult {
        let (channel, node) = self.get_channel(slot);
        channel.send_updates(node, vec![update])
    }

    pub fn receive_update(&mut self, slot: Slot, update: RemoteUpdate) -> AttackResult {
        let (channel, node) = self.get_channel(slot);
        channel.receive_updates(node, vec![update])
    }

    /// Commits payment 0 as HTLC 0 of slot 1.
    pub fn receive_htlc(&mut self, cltv_expiry: u32) -> AttackResult {
        self.receive_update(1, build_add(0, AMOUNT_MSAT, cltv_expiry, ()))
    }

    /// Settles HTLC 0 of slot 1 as a payment to the operator.
    pub fn settle_payment(&mut self) -> AttackResult {
        self.send_update(1, build_fulfill(0))?;
        self.operator_sat += AMOUNT_SAT;
        Ok(())
    }

    pub fn route_htlc(&mut self, circuit: PaymentCircuit) -> AttackResult {
        self.submit(
            1,
            Operation::RouteHtlc {
                htlc_id: 0,
                circuit,
            },
        )
    }

    /// Routes HTLC 0 of slot 1, and commits its forward.
    pub fn forward_htlc(&mut self, circuit: PaymentCircuit) -> AttackResult {
        self.route_htlc(circuit)?;
        self.send_update(circuit.slot, build_forward(0, circuit))
    }

    /// Opens two channels, and forwards payment 0 from slot 1 to slot 2.
    pub fn start_forward(&mut self) -> AttackResult {
        self.open_channels(2)?;
        self.receive_htlc(INCOMING_EXPIRY)?;
        self.forward_htlc(build_circuit(2))
    }

    /// Has the peer of slot 2 settle the forward.
    pub fn fulfill_forward(&mut self) -> AttackResult {
        self.receive_update(2, build_fulfill(0))?;
        self.revealed_payments.insert(0);
        Ok(())
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = std::fs::read_to_string(self.cluster.get_log_path(Process::Watchtower));
            eprintln!("--- watchtower ---\n{}", log.unwrap_or_default());
        }
    }
}
