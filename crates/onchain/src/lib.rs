//! On-chain resolution and the wallet, shared by the node, the watchtower and recovery.
//!
//! The resolver stores nothing. At every block it derives what to do from the voters' records, its
//! ledger view and the mempool, so a restart, a reorganization and a second resolver on the same
//! channels need no special handling.

mod backend;
mod broadcast;
mod budgets;
mod change_split;
mod circuits;
mod claimable_file;
mod client_backend;
mod close_requests;
mod closing;
mod coins;
mod commitment;
mod conflicts;
mod daily_fees;
mod daily_fees_file;
mod deadlines;
mod escalation;
mod fee_payment;
mod fees;
mod funding;
mod maintenance;
mod mempool;
mod mutual_close;
mod outputs;
mod payout;
mod preemption;
mod preimage_records;
mod preimages;
mod query;
mod record;
mod reserve_import;
mod resolver;
mod scheduler;
mod slot_index;
mod spend_events;
pub mod tracker;
mod value_at_risk;
mod voter_outcomes;
mod wallet;
pub mod watchtower;
mod withdrawal;
mod withdrawal_files;
mod withdrawal_tracking;

use std::sync::Arc;

use bitcoin::Txid;
use lnquorum_client::{Client, PaymentHost, PreimageListing, RecordedPreimages};
use lnquorum_ledger::ChainTracker;
use lnquorum_protocol::{Backing, Evidence, OfferId, RemoteSecret, Slot, SlotState};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

pub use self::backend::{Backend, OnChainError};
pub use self::funding::FUNDING_TIMEOUT_BLOCKS;
pub use self::mutual_close::is_viable_mutual_close;
pub use self::payout::Drain;
pub use self::record::ChannelRecord;
use self::scheduler::Scheduler;
pub use self::spend_events::{OutputSpend, SpendType};
pub use self::wallet::{FundingPlan, Wallet};
pub use self::withdrawal::{WithdrawalError, WithdrawalReceipt};

const EVENT_QUEUE_CAPACITY: usize = 4096;

/// The kind of process that runs a resolver, which decides what it pays for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Broadcasts commitments, spends of shared anchors, and claims with one input that pay their own fee.
    Node,
    /// Also spends the fee reserve, and broadcasts spends of keyed anchors and HTLC transactions.
    Watchtower,
    /// Also spends the wallet on closes without a deadline, and has no daily limit.
    Recovery,
}

/// When a resolver closes a channel for an HTLC.
#[derive(Clone, Copy, Debug)]
pub struct OnChainConfig {
    /// Blocks after the expiry of an offered HTLC.
    pub timeout_grace_blocks: u32,
    /// Distance before the expiry of an incoming HTLC whose preimage is known, in percent of
    /// `min_expiry_gap_blocks`.
    pub fulfill_margin_percent: u32,
    /// Whether the caller passes each state as it is certified, so that deadlines can be checked at
    /// every block. Otherwise only [`OnChain::update_records`] checks them.
    pub has_current_states: bool,
    /// The kind of process.
    pub role: Role,
    /// Whether to send [`OnChainEvent::OutputSpent`].
    pub reports_spends: bool,
}

impl OnChainConfig {
    /// Returns the margins of a node.
    pub fn for_node() -> Self {
        Self {
            timeout_grace_blocks: 2,
            fulfill_margin_percent: 50,
            has_current_states: true,
            role: Role::Node,
            reports_spends: false,
        }
    }

    /// Returns narrower margins, so that a working node acts first.
    pub fn for_watchtower() -> Self {
        Self {
            timeout_grace_blocks: 4,
            fulfill_margin_percent: 40,
            has_current_states: false,
            role: Role::Watchtower,
            reports_spends: false,
        }
    }

    /// Returns the margins of a watchtower, for a recovery.
    pub fn for_recovery() -> Self {
        Self {
            role: Role::Recovery,
            ..Self::for_watchtower()
        }
    }
}

/// What the resolver tells the node. Each event is sent once per process, and again after a restart.
#[derive(Clone, Debug, PartialEq)]
pub enum OnChainEvent {
    /// The channel is closing on the ledger and takes no more updates.
    Closing {
        /// The channel.
        slot: Slot,
        /// Why.
        reason: CloseReason,
    },
    /// A block spends the funding output, or an output of the close that was or could become ours.
    /// It is sent again if a reorganization confirms another spend.
    OutputSpent {
        /// The channel.
        slot: Slot,
        /// The output and its spend.
        spend: OutputSpend,
    },
    /// The closing transaction is at depth, and all its outputs are identified.
    Confirmed {
        /// The channel.
        slot: Slot,
        /// The evidence for `UnrouteHtlc` of a forward that the transaction does not have.
        evidence: Evidence,
    },
    /// The peer of a closed channel has revealed the preimage of an offered HTLC, or of a forward
    /// that is routed to the channel.
    HtlcFulfilled {
        /// The outgoing channel.
        slot: Slot,
        /// The HTLC's offer id.
        offer_id: OfferId,
        /// What pays for the HTLC.
        backing: Backing,
        /// The preimage.
        preimage: [u8; 32],
        /// Whether the HTLC is a payment's part that may have failed instead: the close has fulfilled only
        /// some parts with its hash, and no voter knows which.
        is_uncertain: bool,
    },
    /// An offered HTLC is, at depth, timed out, punished or absent from the confirmed commitment.
    HtlcFailed {
        /// The outgoing channel.
        slot: Slot,
        /// The HTLC's offer id.
        offer_id: OfferId,
        /// What pays for the HTLC.
        backing: Backing,
        /// The evidence for `UnrouteHtlc`.
        evidence: Evidence,
    },
    /// Every output of ours that is worth its fee is spent at depth.
    Resolved {
        /// The channel.
        slot: Slot,
        /// The evidence for `ForgetPreimage` of the channel's incoming HTLCs.
        evidence: Evidence,
    },
}

/// Why a channel closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CloseReason {
    /// This or another coordinator requested a force close.
    Requested,
    /// An HTLC has reached its deadline.
    HtlcDeadline,
    /// A confirmed transaction spends the funding output.
    FundingSpent,
}

/// The kind of transaction that closed a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClosingType {
    /// A mutual close.
    Mutual,
    /// Our commitment.
    Local,
    /// An unrevoked commitment of the peer.
    Remote,
    /// A revoked commitment of the peer.
    Breach,
}

/// The progress of a channel whose funding output is spent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResolutionStatus {
    /// The transaction that spent the funding output.
    pub closing_txid: Txid,
    /// Its kind.
    pub closing_type: ClosingType,
    /// The total of the unspent outputs that are or may become ours, without `abandoned_sat`.
    pub pending_sat: u64,
    /// The total of our outputs that are worth less than their fee. They are tried at each block.
    pub abandoned_sat: u64,
    /// The number of outputs that no record explains.
    pub unknown_output_count: usize,
    /// Whether nothing is pending or unknown, and every spend is at depth.
    pub is_resolved: bool,
    /// The same, not counting incoming HTLCs whose preimage is unknown.
    pub awaits_only_preimages: bool,
}

/// The handle to a resolver and its wallet. The last clone's drop stops the resolver.
#[derive(Clone)]
pub struct OnChain {
    scheduler: Arc<Scheduler>,
    task: Arc<AbortOnDropHandle<()>>,
}

impl OnChain {
    /// Starts a resolver on the current Tokio runtime. `chain_tracker` must track both accounts.
    /// The caller reads the events promptly, or drops their receiver.
    pub fn start(
        backend: Arc<dyn Backend>,
        chain_tracker: ChainTracker,
        config: OnChainConfig,
    ) -> (Self, mpsc::Receiver<OnChainEvent>) {
        let (events, receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let scheduler = Arc::new(Scheduler::new(backend, chain_tracker, config, events));
        let task = AbortOnDropHandle::new(tokio::spawn({
            let scheduler = scheduler.clone();
            async move {
                tokio::join!(
                    biased;
                    scheduler.clone().run(),
                    scheduler.import_reserve_outputs(),
                    scheduler.backend.adopt_pruned_entries(&scheduler.chain_tracker),
                    scheduler.wallet.tracker.run(),
                    scheduler.wallet.adopt_withdrawals(config.role),
                );
            }
        }));
        (
            Self {
                scheduler,
                task: Arc::new(task),
            },
            receiver,
        )
    }

    /// Stops the resolver for all clones of this handle.
    pub fn stop_resolver(&self) {
        self.task.abort();
    }

    /// Returns the wallet.
    pub fn get_wallet(&self) -> &Wallet {
        &self.scheduler.wallet
    }

    /// Returns the tracker of unconfirmed transactions.
    pub fn get_tracker(&self) -> &tracker::Tracker {
        &self.scheduler.wallet.tracker
    }

    /// Records a certified state. A state older than the recorded one is ignored.
    pub fn update_state(&self, state: Arc<SlotState>) {
        self.scheduler.update_record(ChannelRecord::new(state));
    }

    /// Records what the voters have just reported on all channels that have changed, finishes the closes that the
    /// records show, and checks the deadlines.
    pub fn update_records(&self, records: impl IntoIterator<Item = ChannelRecord>) {
        self.scheduler.update_records(records);
        self.scheduler.check_deadlines();
    }

    /// Has the incoming HTLC `htlc_id` of `slot` claimed with `preimage`. `None` selects every HTLC
    /// with the preimage's hash.
    pub fn add_preimage(&self, slot: Slot, htlc_id: Option<u64>, preimage: [u8; 32]) {
        self.scheduler.add_preimage(slot, htlc_id, preimage);
    }

    /// Tells whether [`Self::add_preimage`] has named `incoming_htlc_id` with the preimage of `payment_hash`.
    pub fn has_preimage(
        &self,
        incoming_htlc_id: lnquorum_protocol::IncomingHtlcId,
        payment_hash: [u8; 32],
    ) -> bool {
        self.scheduler.has_preimage(incoming_htlc_id, payment_hash)
    }

    /// Records the secret of the peer's last `revoke_and_ack`, which is never certified if the
    /// commitment confirms first.
    pub fn add_remote_secret(&self, slot: Slot, secret: [u8; 32]) {
        self.scheduler.add_remote_secret(slot, RemoteSecret(secret));
    }

    /// Closes `slot` with our newest commitment, and returns the id of the transaction that spends
    /// the funding output once the mempool has one. After an error the resolver keeps trying.
    /// Concurrent closes are served in order of their HTLC deadlines.
    pub async fn force_close(&self, slot: Slot) -> Result<Txid, OnChainError> {
        match self.run_close_pass(slot).await {
            // Another process may have broadcast first, which only the next pass sees.
            Err(OnChainError::Ledger(_)) => self.run_close_pass(slot).await,
            result => result,
        }
    }

    async fn run_close_pass(&self, slot: Slot) -> Result<Txid, OnChainError> {
        let reply = self.scheduler.request_close(slot)?;
        reply
            .await
            .unwrap_or_else(|_| Err(OnChainError::Unavailable("the resolver has stopped".into())))
    }

    /// Has the resolver finish a force close of the channel in `state`, which the caller has begun.
    pub fn continue_close(&self, state: Arc<SlotState>) {
        self.scheduler.update_record(ChannelRecord {
            is_close_requested: true,
            ..ChannelRecord::new(state)
        });
    }

    /// Passes the preimages that a close quorum has recorded to the resolver, and returns them.
    pub async fn load_preimages(&self, client: &Client) -> Result<PreimageListing, OnChainError> {
        let voter_count = client.cluster().quorums().close;
        let listing = (client.list_preimage_heights(client.list_states(), voter_count)).await?;
        self.add_recorded_preimages(listing.list_preimages());
        if self.scheduler.config.has_current_states {
            self.scheduler.check_deadlines();
        }
        listing.check_complete()?;
        Ok(listing)
    }

    fn add_recorded_preimages(&self, recorded: RecordedPreimages) {
        for (slot, preimages) in recorded {
            for item in preimages {
                self.add_preimage(slot, item.htlc_id, item.preimage);
            }
        }
    }

    /// Returns what a close of `slot` would rescue, if the last attempt found it not worth its fee.
    pub fn get_abandoned_value_at_risk_sat(&self, slot: Slot) -> Option<u64> {
        self.scheduler.get_abandoned_value_at_risk_sat(slot)
    }

    /// Returns the progress of `slot`, if a confirmed transaction spends its funding output.
    pub fn get_resolution(&self, slot: Slot) -> Option<ResolutionStatus> {
        self.scheduler.get_resolution(slot)
    }
}

impl PaymentHost for OnChain {
    async fn refresh_ledger(&self) -> Option<u32> {
        self.scheduler.chain_tracker.wait_until_current().await;
        lnquorum_protocol::ledger::LedgerView::get_height(&self.scheduler.chain_tracker)
    }

    fn claim_part(&self, part: lnquorum_protocol::IncomingHtlcId, preimage: [u8; 32]) {
        self.add_preimage(part.slot, Some(part.htlc_id), preimage);
    }
}
