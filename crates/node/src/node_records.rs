//! Loads everything that a node keeps in its [`PaymentStore`].

use std::io;
use std::sync::Arc;

use crate::accounting::Accounting;
use crate::close_requests::CloseRequests;
use crate::data_log::DataLogKeeper;
use crate::fee_policy::FeePolicies;
use crate::invoices::Invoices;
use crate::payment_history::PaymentHistory;
use crate::payment_store::PaymentStore;
use crate::peer_addresses::PeerAddresses;
use crate::replay_log::ReplayLog;

/// The invoices, payments, fees, peer addresses, close requests, accepted onions and history of one host.
pub struct NodeRecords {
    pub(crate) data_log: DataLogKeeper,
    pub(crate) invoices: Invoices,
    pub(crate) payment_history: PaymentHistory,
    pub(crate) fee_policies: FeePolicies,
    pub(crate) peer_addresses: PeerAddresses,
    pub(crate) close_requests: CloseRequests,
    pub(crate) replay_log: ReplayLog,
    pub(crate) accounting: Accounting,
}

impl NodeRecords {
    /// Reads the `store` of a lone host, apart from the history's entries. It blocks on the disk.
    pub fn load(store: Arc<PaymentStore>) -> io::Result<Self> {
        Self::load_with(store, false)
    }

    /// [`Self::load`] for a host with a standby, for which the data log and the history keep what it lacks.
    pub fn load_linked(store: Arc<PaymentStore>) -> io::Result<Self> {
        Self::load_with(store, true)
    }

    fn load_with(store: Arc<PaymentStore>, is_linked: bool) -> io::Result<Self> {
        let stored = store.read_records()?;
        let records = Self {
            data_log: DataLogKeeper::load(store.clone(), is_linked)?,
            invoices: Invoices::default(),
            payment_history: PaymentHistory::new(store.clone()),
            fee_policies: FeePolicies::default(),
            peer_addresses: PeerAddresses::default(),
            close_requests: CloseRequests::new(store.clone()),
            replay_log: ReplayLog::load(&store)?,
            accounting: Accounting::load_for_node(store, is_linked)?,
        };
        for record in &stored {
            records.invoices.apply_record(record);
            records.payment_history.apply_record(record);
            records.fee_policies.apply_record(record);
            records.peer_addresses.apply_record(record);
            records.close_requests.apply_record(record);
        }
        Ok(records)
    }
}
