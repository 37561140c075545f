//! The encoding of the streams between the hosts, and the messages of [`crate::StreamKind::Steps`].

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::hash_tagged;
use lnquorum_protocol::{Cluster, PointProposal, Slot};
use lnquorum_transport::{FrameReceiver, FrameSender};

use crate::{LogKey, LogWrite};

/// A longer message is split, because a frame has a limit.
const FRAGMENT_BYTES: usize = 1 << 20;
const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// What the active process sends. The standby answers with the number of messages that it has in memory.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum StepMessage {
    Write(LogWrite),
    Point(StreamedPoint),
    /// Whether each later step waits for the standby.
    SetAttached(bool),
}

/// A point that is fetched ahead.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StreamedPoint {
    pub slot: Slot,
    pub number: u64,
    /// The slot's points below this number are used.
    pub first_number: u64,
    /// The [`compute_roster_version`] of the keys behind `proposal`.
    pub roster_version: u64,
    pub proposal: PointProposal,
}

/// The standby's first message: the version of each record that it has, in key order.
pub(crate) type RecordVersions = Vec<(LogKey, u64)>;

/// Returns a checksum that tells two values of one key apart.
pub(crate) fn compute_version(value: &impl BorshSerialize) -> u64 {
    let digest = hash_tagged("lnquorum/record-version/v1", value);
    u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
}

/// Every rotation changes the voters' identities.
pub(crate) fn compute_roster_version(cluster: &Cluster) -> u64 {
    compute_version(&cluster.voters())
}

/// Encodes `message` as frames. The first byte of each tells whether another follows.
pub(crate) fn encode_fragments(message: &impl BorshSerialize) -> Vec<Vec<u8>> {
    let bytes = borsh::to_vec(&(false, message)).expect("writing to a vector cannot fail");
    if bytes.len() <= FRAGMENT_BYTES {
        return vec![bytes];
    }
    let chunks = bytes[1..].chunks(FRAGMENT_BYTES);
    let mut frames = Vec::from_iter(chunks.map(|chunk| [&[1], chunk].concat()));
    frames.last_mut().into_iter().for_each(|last| last[0] = 0);
    frames
}

/// Sends `message` on a stream, and waits while its queue is full. Close the connection after a cancellation.
pub async fn send_stream_message(
    sender: &FrameSender,
    message: &impl BorshSerialize,
) -> io::Result<()> {
    for frame in encode_fragments(message) {
        sender.send(&frame).await.map_err(io::Error::other)?;
    }
    Ok(())
}

/// Receives a message of [`send_stream_message`]. Close the connection after a cancellation.
pub async fn receive_stream_message<T: BorshDeserialize>(
    receiver: &mut FrameReceiver,
) -> io::Result<T> {
    let mut bytes = Vec::new();
    while bytes.len() <= MAX_MESSAGE_BYTES {
        let frame = receiver.receive().await.map_err(io::Error::other)?;
        match frame.split_first() {
            Some((0, last)) if bytes.is_empty() => return borsh::from_slice(last),
            Some((0, last)) => return borsh::from_slice(&[&bytes, last].concat()),
            Some((1, fragment)) => bytes.extend_from_slice(fragment),
            _ => return Err(io::Error::other("expected a fragment flag of 0 or 1")),
        }
    }
    Err(io::Error::other(format!(
        "a message exceeds {MAX_MESSAGE_BYTES} bytes"
    )))
}

/// For the fuzzer: decodes `bytes` as a message about steps, and encodes that.
#[doc(hidden)]
pub fn reencode_step_message(bytes: &[u8]) -> Option<Vec<u8>> {
    borsh::to_vec(&borsh::from_slice::<StepMessage>(bytes).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use lnquorum_transport::{Connection, MAX_FRAME_BYTES};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn message_of_any_length_arrives_whole() {
        let (first, second) = tokio::io::duplex(1 << 20);
        let (first, mut second) = (
            Connection::from_stream(first),
            Connection::from_stream(second),
        );
        for length in [
            0,
            FRAGMENT_BYTES - 5,
            FRAGMENT_BYTES - 4,
            FRAGMENT_BYTES,
            MAX_FRAME_BYTES,
        ] {
            let message = vec![length as u8; length];
            let (sent, received) = tokio::join!(
                send_stream_message(&first.sender, &message),
                receive_stream_message::<Vec<u8>>(&mut second.receiver)
            );
            assert!(sent.is_ok() && received.unwrap() == message, "{length}");
        }
    }
}
