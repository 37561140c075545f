//! The names of the files that may be relayed, and their descriptions.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::Epoch;
use lnquorum_setup::rotation::PARENT_MANIFEST_FILE;
use lnquorum_setup::{MANIFEST_FILE, Name};

pub(super) const CHECKSUM_BYTES: usize = 8;
const MAX_NAME_BYTES: usize = 64;
const DRAIN_FILE: &str = "node.drain";
const DRAIN_HEADER: &[u8] = b"lnquorum drain 1\n";

/// The name of a public file of a set-up or a rotation. It is never a path, or a key file's name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct FileName(String);

/// The description of one file.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub(super) name: FileName,
    pub(super) size_bytes: u64,
    /// The last bytes of the file. They detect accidents, and authenticate nothing.
    pub(super) checksum: [u8; CHECKSUM_BYTES],
    /// The epoch number in `node.drain`, which a repeated drain replaces; 0 for all other files.
    pub(super) revision: u64,
}

impl FileName {
    pub(super) fn parse(text: &str) -> Option<Self> {
        let is_name = |text: &str| text.parse::<Name>().is_ok();
        let is_attempt = |text: &str| text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'-'));
        let is_valid = text.len() <= MAX_NAME_BYTES
            && match Vec::from_iter(text.split('.'))[..] {
                ["roster" | "manifest" | "parent", "bin"]
                | ["parent", "manifest"]
                | ["node", "drain"] => true,
                [
                    author,
                    "identity" | "contribution" | "commitment" | "signature" | "address",
                ] => is_name(author),
                [
                    author,
                    attempt,
                    "seal" | "records" | "points" | "corrections" | "signature" | "commit" | "vote"
                    | "refusal",
                ] => is_name(author) && is_attempt(attempt),
                _ => false,
            };
        is_valid.then(|| Self(text.into()))
    }

    pub(super) fn as_str(&self) -> &str {
        &self.0
    }
}

impl BorshDeserialize for FileName {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let text = String::deserialize_reader(reader)?;
        Self::parse(&text).ok_or_else(|| {
            let prefix = String::from_iter(text.chars().take(MAX_NAME_BYTES));
            io::Error::other(format!(
                "expected the name of a public file, got {prefix:?}"
            ))
        })
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl Entry {
    pub(super) fn from_file(name: FileName, file: &File) -> io::Result<Self> {
        let size_bytes = file.metadata()?.len();
        let mut checksum = [0; CHECKSUM_BYTES];
        file.read_at(
            &mut checksum,
            size_bytes.saturating_sub(CHECKSUM_BYTES as u64),
        )?;
        let mut revision = 0;
        if name.0 == DRAIN_FILE {
            let mut content = [0; 1024];
            file.read_at(&mut content, 0)?;
            let body = content.strip_prefix(DRAIN_HEADER);
            let epoch = body.and_then(|mut body| Epoch::deserialize(&mut body).ok());
            revision = epoch.map_or(0, |epoch| epoch.number);
        }
        Ok(Self {
            name,
            size_bytes,
            checksum,
            revision,
        })
    }

    /// Tells whether `listing` has this file in no revision, or in an earlier one.
    pub(super) fn is_missing_from(&self, listing: &[Self]) -> bool {
        !(listing.iter()).any(|other| other.name == self.name && other.revision >= self.revision)
    }

    /// Two valid manifests of a rotation can have the commits of different quorums.
    pub(super) fn conflicts_with(&self, other: &Self) -> bool {
        ![MANIFEST_FILE, PARENT_MANIFEST_FILE].contains(&self.name.as_str())
            && self.name == other.name
            && self.revision == other.revision
            && self != other
    }
}
