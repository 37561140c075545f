//! Migrates the files of fixed-size records in which formats 1 to 3 kept invoices and payments.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use borsh::BorshDeserialize;
use lnquorum_protocol::IncomingHtlcId;
use lnquorum_storage::{Batch, Store};

use crate::payment_store::{Record, TABLE};

type Parser = fn(&[u8]) -> io::Result<Vec<Record>>;

const FILES: [(&str, Parser); 3] = [
    ("invoices-v1", parse_invoices),
    ("receipts-v1", parse_inbound_payments),
    ("payments-v1", parse_parts),
];

/// Commits the records of the files in `data_directory` to `store`, and then deletes the files.
/// A key that `store` already has keeps its value, so a repetition after a crash changes nothing.
pub(crate) fn migrate_files(data_directory: &Path, store: &Store) -> io::Result<()> {
    for (name, parse) in FILES {
        let path = data_directory.join(name);
        let migrate_file = || {
            if !path.try_exists()? {
                return Ok(());
            }
            let mut batch = Batch::default();
            for record in parse(&fs::read(&path)?)? {
                let (key, value) = record.encode()?;
                if store.get(TABLE, &key).map_err(io::Error::other)?.is_none() {
                    batch.put(TABLE, key, value);
                }
            }
            store.commit(batch).map_err(io::Error::other)?;
            fs::remove_file(&path)?;
            File::open(data_directory)?.sync_all()
        };
        migrate_file().map_err(|error| {
            io::Error::other(format!("cannot migrate {}: {error}", path.display()))
        })?;
    }
    Ok(())
}

fn parse_invoices(bytes: &[u8]) -> io::Result<Vec<Record>> {
    let build_record = |(preimage, amount_msat)| Record::Invoice {
        preimage,
        amount_msat,
    };
    Ok(decode_items(bytes, 40)?.map(build_record).collect())
}

/// Each item is one HTLC. No preimage was released for a set of items that a crash truncated.
fn parse_inbound_payments(bytes: &[u8]) -> io::Result<Vec<Record>> {
    let (mut records, mut incoming_htlc_ids) = (Vec::new(), Vec::new());
    let items = decode_items::<([u8; 32], IncomingHtlcId, u8, u8)>(bytes, 46)?;
    for (payment_hash, incoming_htlc_id, part_index, part_count) in items {
        incoming_htlc_ids.truncate(part_index.into());
        incoming_htlc_ids.push(incoming_htlc_id);
        if incoming_htlc_ids.len() == usize::from(part_count) {
            records.push(Record::LegacyInboundPayment {
                payment_hash,
                incoming_htlc_ids: incoming_htlc_ids.clone(),
            });
        }
    }
    Ok(records)
}

/// The last item of a part has its status.
fn parse_parts(bytes: &[u8]) -> io::Result<Vec<Record>> {
    Ok(decode_items(bytes, 90)?.map(Record::Part).collect())
}

/// Decodes items of `item_size` bytes, and ignores a torn last one.
fn decode_items<T: BorshDeserialize>(
    bytes: &[u8],
    item_size: usize,
) -> io::Result<impl Iterator<Item = T>> {
    let items = bytes.chunks_exact(item_size).map(borsh::from_slice);
    Ok(items.collect::<io::Result<Vec<T>>>()?.into_iter())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PaymentStore;

    const PENDING: u8 = 0;
    const FULFILLED: u8 = 2;

    fn encode_part(status: u8) -> Vec<u8> {
        [&[3; 56][..], &[0, status], &[4; 32]].concat()
    }

    fn read_values(directory: &Path) -> io::Result<Vec<Vec<u8>>> {
        let records = PaymentStore::open(directory)?.take_snapshot()?;
        Ok(records.into_values().collect())
    }

    #[test]
    fn migration_keeps_complete_records_and_can_be_repeated() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let write_file = |name, bytes: &[u8]| fs::write(directory.path().join(name), bytes);
        let incoming_htlc_ids = [0, 1, 2].map(|htlc_id| IncomingHtlcId { slot: 1, htlc_id });
        let invoice = borsh::to_vec(&([1u8; 32], 5u64))?;
        let inbound_payments = [
            ([7u8; 32], incoming_htlc_ids[0], 0u8, 2u8),
            ([8; 32], incoming_htlc_ids[1], 0, 2),
            ([8; 32], incoming_htlc_ids[2], 1, 2),
        ];
        write_file("invoices-v1", &[&invoice[..], &[9; 33]].concat())?;
        write_file("receipts-v1", &borsh::to_vec(&inbound_payments)?)?;
        write_file(
            "payments-v1",
            &[PENDING, FULFILLED].map(encode_part).concat(),
        )?;
        let expected = [
            [vec![0], invoice].concat(),
            borsh::to_vec(&(4u8, [8u8; 32], &incoming_htlc_ids[1..]))?,
            [vec![2], encode_part(FULFILLED)].concat(),
        ];
        assert_eq!(read_values(directory.path())?, expected);
        // The store and its watermark remain.
        assert_eq!(fs::read_dir(directory.path())?.count(), 2);

        write_file("payments-v1", &encode_part(PENDING))?;
        assert_eq!(read_values(directory.path())?, expected);
        Ok(())
    }

    #[test]
    fn undecodable_file_is_named_and_kept() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("payments-v1");
        fs::write(&path, encode_part(9))?;
        let message = read_values(directory.path()).unwrap_err().to_string();
        assert!(
            message.contains("payments-v1") && path.exists(),
            "{message}"
        );
        Ok(())
    }
}
