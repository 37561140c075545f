//! Reading and writing the small files of a participant's directory.

use std::ffi::OsString;
use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::SetupError;

/// Mode of a file that only its owner may read.
pub(crate) const PRIVATE_MODE: u32 = 0o600;
/// Mode of a file that holds no secret.
pub(crate) const PUBLIC_MODE: u32 = 0o644;
const MAX_FILE_BYTES: u64 = 16 << 20;
const CHECKSUM_BYTES: usize = 8;

/// A binary file: the line `lnquorum KIND VERSION`, a Borsh value, and a checksum of both.
pub(crate) trait Record: BorshSerialize + BorshDeserialize {
    const KIND: &str;
    const VERSION: u32 = 1;
    const MODE: u32 = PUBLIC_MODE;
    const MAX_BYTES: u64 = MAX_FILE_BYTES;

    fn format_header() -> String {
        format!("lnquorum {} {}\n", Self::KIND, Self::VERSION)
    }

    fn write(&self, path: &Path) -> Result<(), SetupError> {
        if Self::MODE == PRIVATE_MODE {
            crate::erasure::erase_temporary_files::<Self>(path)?;
        }
        let bytes = self.encode().map_err(SetupError::from_io(path))?;
        write_file(path, &zeroize::Zeroizing::new(bytes), Self::MODE)
    }

    /// Returns the content of a file.
    fn encode(&self) -> std::io::Result<Vec<u8>> {
        let mut bytes = Self::format_header().into_bytes();
        self.serialize(&mut bytes)?;
        let checksum = blake3::hash(&bytes);
        bytes.extend_from_slice(&checksum.as_bytes()[..CHECKSUM_BYTES]);
        Ok(bytes)
    }

    fn read(path: &Path) -> Result<Self, SetupError> {
        let bytes = read_bounded_file(path, Self::MAX_BYTES)?;
        Self::decode(&zeroize::Zeroizing::new(bytes), path)
    }

    /// Parses the content of a file. `path` appears only in errors.
    fn decode(bytes: &[u8], path: &Path) -> Result<Self, SetupError> {
        let build_error = |reason: String| SetupError::from_invalid_file(path, reason);
        let header = Self::format_header();
        let (body, checksum) = bytes
            .strip_prefix(header.as_bytes())
            .and_then(<[u8]>::split_last_chunk::<CHECKSUM_BYTES>)
            .ok_or_else(|| build_error(format!("expected the header `{}`", header.trim_end())))?;
        if !blake3::hash(&bytes[..bytes.len() - CHECKSUM_BYTES])
            .as_bytes()
            .starts_with(checksum)
        {
            return Err(build_error(
                "checksum mismatch: the file is truncated or corrupt".into(),
            ));
        }
        borsh::from_slice(body).map_err(|error| build_error(error.to_string()))
    }
}

/// Parses the TOML file at `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, SetupError> {
    let text = decode_text(&read_file(path)?).ok_or_else(|| {
        SetupError::from_invalid_file(path, "the file is not text; save it as UTF-8")
    })?;
    // An empty limits file would silently mean the defaults.
    if text.trim().is_empty() {
        return Err(SetupError::from_invalid_file(path, "the file is empty"));
    }
    toml::from_str(&text).map_err(|error| SetupError::from_invalid_file(path, error))
}

/// Atomically replaces `path` with `value` as TOML that only the owner can read.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), SetupError> {
    let text =
        toml::to_string(value).map_err(|error| SetupError::from_invalid_file(path, error))?;
    write_file(path, text.as_bytes(), PRIVATE_MODE)
}

/// Creates `path` and its missing parents with mode 0700.
pub fn create_private_directory(path: &Path) -> Result<(), SetupError> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .map_err(SetupError::from_io(path))
}

/// Decodes UTF-8, or the UTF-16 that a byte order mark announces, and drops the mark.
pub(crate) fn decode_text(bytes: &[u8]) -> Option<String> {
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
    (!has_errors).then(|| text.into_owned())
}

pub(crate) fn read_file(path: &Path) -> Result<Vec<u8>, SetupError> {
    read_bounded_file(path, MAX_FILE_BYTES)
}

fn read_bounded_file(path: &Path, max_bytes: u64) -> Result<Vec<u8>, SetupError> {
    let read = || {
        let file = File::open(path)?;
        // Sized up front, so that no reallocation leaves a copy of a secret behind.
        let mut bytes = Vec::with_capacity(file.metadata()?.len().min(max_bytes) as usize + 1);
        file.take(max_bytes + 1).read_to_end(&mut bytes)?;
        if bytes.len() as u64 > max_bytes {
            return Err(io::Error::other(format!(
                "the file exceeds {max_bytes} bytes"
            )));
        }
        Ok(bytes)
    };
    read().map_err(SetupError::from_io(path))
}

/// Replaces `path` atomically and durably, so that a crash leaves the old or the new content.
pub(crate) fn write_file(path: &Path, bytes: &[u8], mode: u32) -> Result<(), SetupError> {
    let write = || {
        let (parent, prefix) = (get_parent_directory(path), format_temporary_prefix(path));
        let mut builder = tempfile::Builder::new();
        if mode == PRIVATE_MODE {
            builder.prefix(&prefix);
        }
        let mut file = builder
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(parent)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(parent)?.sync_all()
    };
    write().map_err(SetupError::from_io(path))
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    let parent = path.parent().filter(|parent| *parent != Path::new(""));
    parent.unwrap_or(Path::new("."))
}

/// Returns the prefix of the temporary names of the private file at `path`. They are not hidden, so
/// that an operator who destroys a backup also sees its copy.
pub(crate) fn format_temporary_prefix(path: &Path) -> OsString {
    let mut prefix = path.file_name().unwrap_or_default().to_owned();
    prefix.push(".partial-");
    prefix
}

/// Refuses a file that the group or other users can access.
pub(crate) fn check_private_mode(path: &Path) -> Result<(), SetupError> {
    let mode = path
        .metadata()
        .map_err(SetupError::from_io(path))?
        .permissions()
        .mode()
        & 0o777;
    if mode & 0o077 != 0 {
        let reason = format!("mode {mode:04o} lets other users access it; run `chmod 600` on it");
        return Err(SetupError::from_invalid_file(path, reason));
    }
    Ok(())
}
