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

/// The invoices, payments, fees, peer addresses, close requests and history of one host.
pub struct NodeRecords {
    pub(crate) data_log: DataLogKeeper,
    pub(crate) invoices: Invoices,
    pub(crate) payment_history: PaymentHistory,
    pub(crate) fee_policies: FeePolicies,
    pub(crate) peer_addresses: PeerAddresses,
    pub(crate) close_requests: CloseRequests,
    pub(crate) accounting: Accounting,
}

impl NodeRecords {
    /// Reads `store`, apart from the history's entries. It blocks on the disk.
    pub fn load(store: Arc<PaymentStore>) -> io::Result<Self> {
        let stored = store.read_records()?;
        let records = Self {
            data_log: DataLogKeeper::load(store.clone())?,
            invoices: Invoices::default(),
            payment_history: PaymentHistory::new(store.clone()),
            fee_policies: FeePolicies::default(),
            peer_addresses: PeerAddresses::default(),
            close_requests: CloseRequests::new(store.clone()),
            accounting: Accounting::load(store)?,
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
