//! The files that keep the unconfirmed withdrawals of a host across restarts.
//!
//! Each transaction has its own file, because `wallet withdraw` can write while a gateway runs.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use bitcoin::consensus::{deserialize, serialize};
use lnquorum_protocol::SignedWithdrawal;
use lnquorum_protocol::spend::Account;
use lnquorum_storage::{read_snapshot, write_snapshot};
use tokio::task::spawn_blocking;

const DIRECTORY_NAME: &str = "withdrawals";
const EXTENSION: &str = "db";
const FORMAT_VERSION: i64 = 1;

pub(super) struct WithdrawalFiles {
    directory: PathBuf,
}

impl WithdrawalFiles {
    pub fn new(data_directory: &Path) -> Self {
        let directory = data_directory.join(DIRECTORY_NAME);
        Self { directory }
    }

    /// Stores `withdrawal` in place of any other with the same first input.
    pub async fn store_transaction(&self, withdrawal: &SignedWithdrawal) -> io::Result<()> {
        let (directory, path) = (self.directory.clone(), self.build_path(withdrawal));
        let value = (withdrawal.account, serialize(&withdrawal.transaction));
        spawn_blocking(move || {
            (DirBuilder::new().recursive(true).mode(0o700)).create(directory)?;
            write_snapshot(&path, FORMAT_VERSION, &value).map_err(io::Error::other)
        })
        .await?
    }

    /// Returns each stored transaction. An unreadable file is logged and skipped.
    pub async fn list_transactions(&self) -> io::Result<Vec<SignedWithdrawal>> {
        let directory = self.directory.clone();
        spawn_blocking(move || {
            let mut transactions = Vec::new();
            if !directory.try_exists()? {
                return Ok(transactions);
            }
            for entry in directory.read_dir()? {
                let path = entry?.path();
                if path.extension().is_some_and(|found| found == EXTENSION) {
                    match read_transaction(&path) {
                        Ok(stored) => transactions.extend(stored),
                        Err(error) => tracing::warn!(?path, %error, "cannot read a withdrawal"),
                    }
                }
            }
            Ok(transactions)
        })
        .await?
    }

    pub async fn remove_transaction(&self, withdrawal: &SignedWithdrawal) -> io::Result<()> {
        let path = self.build_path(withdrawal);
        match spawn_blocking(|| std::fs::remove_file(path)).await? {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn build_path(&self, withdrawal: &SignedWithdrawal) -> PathBuf {
        let outpoint = withdrawal.get_first_input();
        (self.directory).join(format!("{}-{}.{EXTENSION}", outpoint.txid, outpoint.vout))
    }
}

fn read_transaction(path: &Path) -> io::Result<Option<SignedWithdrawal>> {
    let stored: Option<(Account, Vec<u8>)> =
        read_snapshot(path, FORMAT_VERSION).map_err(io::Error::other)?;
    stored
        .map(|(account, bytes)| {
            let transaction = deserialize(&bytes).map_err(io::Error::other)?;
            Ok(SignedWithdrawal {
                account,
                transaction,
            })
        })
        .transpose()
}
