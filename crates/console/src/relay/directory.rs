//! An exchange directory as the source and the destination of transfers.

use std::fs::{File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;
use tokio::sync::Mutex;

use super::entry::CHECKSUM_BYTES;
use super::message::{CHUNK_BYTES, Connection};
use super::{Entry, FileName, MAX_FILE_COUNT, Message, RelayError};

pub(super) struct ExchangeDirectory {
    path: PathBuf,
    max_bytes: u64,
    /// Makes the check of the limits and the rename one step.
    commit_lock: Mutex<()>,
}

impl ExchangeDirectory {
    pub fn create(path: &Path, max_bytes: u64) -> Result<Self, RelayError> {
        std::fs::create_dir_all(path).map_err(|cause| RelayError::Directory(path.into(), cause))?;
        Ok(Self {
            path: path.into(),
            max_bytes,
            commit_lock: Mutex::new(()),
        })
    }

    /// Lists the regular files with public names. It follows no symbolic link.
    pub fn list_entries(&self) -> Result<Vec<Entry>, RelayError> {
        let list = || {
            let mut entries = Vec::new();
            for child in self.path.read_dir()? {
                let child = child?;
                if let Some(name) = child.file_name().to_str().and_then(FileName::parse)
                    && child.file_type()?.is_file()
                {
                    entries.push(Entry::from_file(name, &File::open(child.path())?)?);
                }
            }
            Ok(entries)
        };
        list().map_err(self.wrap_error())
    }

    /// Refuses `additions` if the directory would exceed a limit with those that it lacks.
    pub fn check_limits(&self, additions: &[Entry]) -> Result<(), RelayError> {
        let present = self.list_entries()?;
        let missing = additions
            .iter()
            .filter(|entry| entry.is_missing_from(&present));
        let sizes = Vec::from_iter(missing.chain(&present).map(|entry| entry.size_bytes));
        let file_count = sizes.len();
        let total_bytes = sizes.into_iter().fold(0, u64::saturating_add);
        if file_count > MAX_FILE_COUNT || total_bytes > self.max_bytes {
            return Err(RelayError::LimitExceeded {
                file_count,
                total_bytes,
                max_bytes: self.max_bytes,
            });
        }
        Ok(())
    }

    /// Sends [`Message::File`] and the content of the file `name`.
    pub async fn send_file(
        &self,
        name: &FileName,
        connection: &mut Connection,
    ) -> Result<(), RelayError> {
        let mut file = File::open(self.path.join(name.as_str())).map_err(self.wrap_error())?;
        let entry = Entry::from_file(name.clone(), &file).map_err(self.wrap_error())?;
        let chunks = iter_chunks(entry.size_bytes);
        connection.send_message(&Message::File(entry)).await?;
        for mut chunk in chunks {
            file.read_exact(&mut chunk).map_err(self.wrap_error())?;
            connection.send_bytes(&chunk).await?;
        }
        Ok(())
    }

    /// Receives the content of `entry`, and stores it atomically unless the directory has that file.
    pub async fn receive_file(
        &self,
        entry: &Entry,
        connection: &mut Connection,
    ) -> Result<(), RelayError> {
        self.check_limits(std::slice::from_ref(entry))?;
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o644))
            .tempfile_in(&self.path)
            .map_err(self.wrap_error())?;
        let mut hasher = blake3::Hasher::new();
        let hashed_bytes = entry.size_bytes.saturating_sub(CHECKSUM_BYTES as u64);
        for mut chunk in iter_chunks(entry.size_bytes) {
            connection.receive_bytes(&mut chunk).await?;
            file.write_all(&chunk).map_err(self.wrap_error())?;
            let length = (hashed_bytes - hasher.count()).min(chunk.len() as u64);
            hasher.update(&chunk[..length as usize]);
        }
        let actual = Entry::from_file(entry.name.clone(), file.as_file());
        if actual.map_err(self.wrap_error())? != *entry
            || !hasher.finalize().as_bytes().starts_with(&entry.checksum)
        {
            return Err(RelayError::CorruptFile(entry.name.clone()));
        }
        self.commit_file(entry, file).await
    }

    /// The directory is not synced: a file that a power loss removes is transferred again.
    async fn commit_file(&self, entry: &Entry, file: NamedTempFile) -> Result<(), RelayError> {
        file.as_file().sync_all().map_err(self.wrap_error())?;
        let _guard = self.commit_lock.lock().await;
        self.check_limits(std::slice::from_ref(entry))?;
        if !entry.is_missing_from(&self.list_entries()?) {
            return Ok(());
        }
        let path = self.path.join(entry.name.as_str());
        let result = match entry.revision {
            0 => file.persist_noclobber(path),
            _ => file.persist(path),
        };
        match result.map_err(io::Error::from) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(self.wrap_error()(error)),
            _ => Ok(()),
        }
    }

    fn wrap_error(&self) -> impl FnOnce(io::Error) -> RelayError {
        |cause| RelayError::Directory(self.path.clone(), cause)
    }
}

/// Yields zeroed buffers whose lengths add up to `size_bytes`.
fn iter_chunks(size_bytes: u64) -> impl Iterator<Item = Vec<u8>> {
    let offsets = (0..size_bytes).step_by(CHUNK_BYTES);
    offsets.map(move |offset| vec![0; (size_bytes - offset).min(CHUNK_BYTES as u64) as usize])
}
