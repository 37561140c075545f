//! The operator's close requests of all hosts. A channel's metadata has only those of this one.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::Slot;
use parking_lot::Mutex;

use crate::payment_store::{PaymentStore, Record};

/// The state of one kind of request for one channel.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CloseRequest {
    pub slot: Slot,
    pub is_forced: bool,
    /// The requests and their withdrawals, which alternate. The highest count is the latest.
    pub change_count: u32,
}

impl CloseRequest {
    pub fn is_active(self) -> bool {
        !self.change_count.is_multiple_of(2)
    }
}

pub(crate) struct CloseRequests {
    store: Arc<PaymentStore>,
    requests: Mutex<BTreeMap<(Slot, bool), CloseRequest>>,
}

impl CloseRequests {
    pub fn new(store: Arc<PaymentStore>) -> Self {
        let requests = Mutex::default();
        Self { store, requests }
    }

    /// Returns whether the close is requested, or `None` if no host has recorded either.
    pub fn find_request(&self, slot: Slot, is_forced: bool) -> Option<bool> {
        Some(self.requests.lock().get(&(slot, is_forced))?.is_active())
    }

    /// Returns whether `record` is a later close request than the known one.
    pub fn apply_record(&self, record: &Record) -> bool {
        let Record::CloseRequest(request) = *record else {
            return false;
        };
        let (mut requests, key) = (self.requests.lock(), (request.slot, request.is_forced));
        let is_later =
            (requests.get(&key)).is_none_or(|known| known.change_count < request.change_count);
        requests.extend(is_later.then_some((key, request)));
        is_later
    }

    /// Returns once the request or its withdrawal is on this disk. The data log gets it later.
    pub async fn store_request(
        &self,
        slot: Slot,
        is_forced: bool,
        is_active: bool,
    ) -> io::Result<()> {
        let request = {
            let mut requests = self.requests.lock();
            let request = requests.entry((slot, is_forced)).or_insert(CloseRequest {
                slot,
                is_forced,
                change_count: 0,
            });
            let is_change = request.is_active() != is_active;
            request.change_count = request.change_count.saturating_add(is_change.into());
            *request
        };
        self.store.write_record(Record::CloseRequest(request)).await
    }
}
