//! Reading a voter's whole records with its own key, from its daemon or from its disk.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use lnquorum_protocol::{
    OWN_RECORD_SLOT_COUNT, OwnRecord, OwnRecordPage, RecordError, RecordKey, Request, Response,
    Slot, StoredRecord,
};
use lnquorum_setup::VoterDirectory;
use lnquorum_storage::{RecordReader, StorageError};
use lnquorum_voter::{RECORD_TABLE, STORE_DIRECTORY, VoterError, open_records};
use rayon::prelude::*;

use crate::link::build_response_error;
use crate::{AdminError, VoterConnection};

/// A cursor over one voter's records, in slot order.
pub struct OwnRecordReader {
    source: Source,
    /// The records that were read and not yet taken.
    page: OwnRecordPage,
}

enum Source {
    Daemon(VoterConnection),
    /// The store stays locked, so the daemon cannot start meanwhile.
    Disk(Arc<StoredSlots>),
}

struct StoredSlots {
    store: RecordReader,
    slots: BTreeSet<Slot>,
}

impl OwnRecordReader {
    /// Connects to the voter's daemon, or opens its store if no daemon listens.
    pub async fn open(directory: &VoterDirectory) -> Result<Self, AdminError> {
        let source = match connect_own_daemon(directory).await {
            Ok(link) => Source::Daemon(link),
            Err(link_error) => {
                let path = directory.data_directory.join(STORE_DIRECTORY);
                if !path.exists() {
                    return Err(AdminError::Refused(format!(
                        "{} has no records: {} does not exist",
                        directory.name,
                        path.display()
                    )));
                }
                let stopped = directory.clone();
                match run_blocking(move || StoredSlots::scan(open_records(&stopped)?)).await {
                    Err(AdminError::Voter(VoterError::Storage(StorageError::Locked(_)))) => {
                        return Err(AdminError::Unavailable(format!(
                            "{} is running, but {link_error}",
                            directory.name
                        )));
                    }
                    result => Source::Disk(Arc::new(result?)),
                }
            }
        };
        Ok(Self {
            source,
            page: OwnRecordPage {
                records: Vec::new(),
                next_slot: Some(0),
            },
        })
    }

    /// Returns a lower bound of the slots that remain, or `None` after the last record.
    pub fn get_next_slot(&self) -> Option<Slot> {
        self.page
            .records
            .first()
            .map(|record| record.slot)
            .or(self.page.next_slot)
    }

    /// Takes the remaining records up to and including `last_slot`.
    pub async fn take_records(&mut self, last_slot: Slot) -> Result<Vec<OwnRecord>, AdminError> {
        while let Some(first_slot) = self.page.next_slot.filter(|slot| *slot <= last_slot) {
            let page = self.read_page(first_slot).await?;
            if page
                .next_slot
                .is_some_and(|next_slot| next_slot <= first_slot)
            {
                return Err(AdminError::Refused(format!(
                    "expected a next_slot after {first_slot}"
                )));
            }
            self.page.records.extend(page.records);
            self.page.next_slot = page.next_slot;
        }
        let count = self
            .page
            .records
            .partition_point(|record| record.slot <= last_slot);
        Ok(self.page.records.drain(..count).collect())
    }

    async fn read_page(&mut self, first_slot: Slot) -> Result<OwnRecordPage, AdminError> {
        match &mut self.source {
            Source::Daemon(link) => match link
                .send_request(Request::GetOwnRecords(first_slot))
                .await?
            {
                Response::OwnRecords(page) => Ok(page),
                _ => Err(build_response_error("OwnRecords")),
            },
            Source::Disk(stored) => {
                let stored = stored.clone();
                run_blocking(move || stored.read_page(first_slot)).await
            }
        }
    }
}

impl StoredSlots {
    fn scan(store: RecordReader) -> Result<Self, AdminError> {
        let mut slots = BTreeSet::new();
        for key in store.list_keys(RECORD_TABLE)? {
            if let RecordKey::Certified(slot) | RecordKey::Votes(slot) =
                borsh::from_slice(&key).map_err(RecordError::from)?
            {
                slots.insert(slot);
            }
        }
        Ok(Self { store, slots })
    }

    fn read_page(&self, first_slot: Slot) -> Result<OwnRecordPage, AdminError> {
        let mut slots = self.slots.range(first_slot..).copied();
        let page_slots = Vec::from_iter(slots.by_ref().take(OWN_RECORD_SLOT_COUNT as usize));
        let records = page_slots
            .into_par_iter()
            .map(|slot| self.read_record(slot));
        Ok(OwnRecordPage {
            records: records.collect::<Result<_, _>>()?,
            next_slot: slots.next(),
        })
    }

    fn read_record(&self, slot: Slot) -> Result<OwnRecord, AdminError> {
        let mut record = OwnRecord {
            slot,
            ..OwnRecord::default()
        };
        for key in [RecordKey::Certified(slot), RecordKey::Votes(slot)] {
            let value = self.store.get(
                RECORD_TABLE,
                borsh::to_vec(&key).map_err(RecordError::from)?,
            )?;
            if let Some(value) = value {
                let (certified, votes) = StoredRecord::decode(&value)?.into_slot_parts();
                record.certified = certified.or(record.certified);
                record.votes = votes.unwrap_or(record.votes);
            }
        }
        Ok(record)
    }
}

/// Returns the address at which the voter's own host reaches its daemon.
pub(crate) fn get_local_address(directory: &VoterDirectory) -> Option<String> {
    let mut address = directory.config.listen?;
    match address.ip() {
        IpAddr::V4(ip) if ip.is_unspecified() => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(ip) if ip.is_unspecified() => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    Some(address.to_string())
}

pub(crate) async fn connect_own_daemon(
    directory: &VoterDirectory,
) -> Result<VoterConnection, AdminError> {
    let address = get_local_address(directory).ok_or_else(|| {
        AdminError::Unavailable(
            "its configuration has no `listen` address; add one on loopback".into(),
        )
    })?;
    VoterConnection::connect(
        &directory.identity,
        &directory.identity.public_identity(),
        &address,
    )
    .await
}

/// Runs `task` on a thread that may block.
pub(crate) async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> Result<T, AdminError> + Send + 'static,
) -> Result<T, AdminError> {
    tokio::task::spawn_blocking(task)
        .await
        .map_err(|error| AdminError::Refused(error.to_string()))?
}
