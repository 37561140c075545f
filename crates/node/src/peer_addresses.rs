//! The stored addresses of the peers that the node dials.

use std::collections::BTreeMap;

use tokio::sync::watch;

use crate::control::ControlError;
use crate::data_log::append_record;
use crate::node::Node;
use crate::payment_store::Record;

pub(crate) const MAX_ADDRESS_COUNT: usize = 8;
/// A DNS name, a colon and a port.
const MAX_ADDRESS_BYTES: usize = 261;

/// The addresses by node id. No list is empty.
pub type AddressBook = BTreeMap<[u8; 33], Vec<String>>;

#[derive(Default)]
pub(crate) struct PeerAddresses(watch::Sender<AddressBook>);

impl PeerAddresses {
    /// Returns the addresses and their changes. They include other hosts' once the channels are rebuilt.
    pub fn subscribe_changes(&self) -> watch::Receiver<AddressBook> {
        self.0.subscribe()
    }

    pub fn contains_peer(&self, peer_id: &[u8; 33]) -> bool {
        self.0.borrow().contains_key(peer_id)
    }

    pub fn apply_record(&self, record: &Record) {
        if let Record::PeerAddresses { peer_id, addresses } = record {
            self.0.send_modify(|book| {
                match addresses.is_empty() {
                    true => book.remove(peer_id),
                    false => book.insert(*peer_id, addresses.clone()),
                };
            });
        }
    }
}

/// Replaces the addresses of `peer_id`, and returns once that survives this host. An empty list removes the peer.
pub(crate) async fn store_peer_addresses(
    node: &Node,
    peer_id: [u8; 33],
    addresses: Vec<String>,
) -> Result<(), ControlError> {
    let max_bytes = addresses.iter().map(String::len).max().unwrap_or(0);
    if addresses.len() > MAX_ADDRESS_COUNT || max_bytes > MAX_ADDRESS_BYTES {
        return Err(ControlError::Refused(format!(
            "expected at most {MAX_ADDRESS_COUNT} addresses of {MAX_ADDRESS_BYTES} bytes, got {} of up \
             to {max_bytes}",
            addresses.len()
        )));
    }
    append_record(node, Record::PeerAddresses { peer_id, addresses }).await
}
