//! Runs BOLT 8's three acts and its frames between two real ends, and corrupts what they send.

use bytes::BytesMut;
use lnquorum_channel::wire::{Message, NodeKey, Session};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};
use tokio_util::codec::Decoder;

use crate::run_future;

const BUFFER_BYTES: usize = 256;

/// XOR masks for acts 1 and 3, for act 2 and for the frames; then the frames' plaintexts, and the
/// size of the chunks in which they arrive.
type Input = (Vec<u8>, Vec<u8>, Vec<u8>, Vec<Vec<u8>>, u8);

pub fn run_session(bytes: &[u8]) -> Option<()> {
    let (initiator_mask, responder_mask, frame_mask, plaintexts, chunk_size): Input =
        borsh::from_slice(bytes).ok()?;
    let (mut sender, mut receiver) = run_future(run_handshake(&initiator_mask, &responder_mask))?;
    let mut frames = BytesMut::new();
    for plaintext in &plaintexts {
        sender.encoder.encode_bytes(plaintext, &mut frames).ok()?;
    }
    apply_mask(&mut frames, &mut frame_mask.iter());
    let (mut buffer, mut expected) = (BytesMut::new(), plaintexts.iter());
    for chunk in frames.chunks(usize::from(chunk_size) + 1) {
        buffer.extend_from_slice(chunk);
        while let Some(message) = receiver.decoder.decode(&mut buffer).ok()? {
            assert_eq!(Ok(message), Message::decode(expected.next().unwrap()));
        }
    }
    assert!(expected.next().is_none() && buffer.is_empty());
    Some(())
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    // A `ping` without padding.
    let plaintexts = vec![vec![0, 18, 0, 0, 0, 0]; 2];
    let input: Input = (vec![0; 116], vec![0; 50], vec![0; 80], plaintexts, 6);
    vec![borsh::to_vec(&input).unwrap()]
}

/// Returns the sessions of the initiator and of the responder.
async fn run_handshake(initiator_mask: &[u8], responder_mask: &[u8]) -> Option<(Session, Session)> {
    let [initiator_key, responder_key] = [1, 2].map(|byte| NodeKey::from_hash(&[byte; 32]));
    let (initiator_id, responder_id) = (initiator_key.get_node_id(), responder_key.get_node_id());
    let (mut initiator, near_end) = duplex(BUFFER_BYTES);
    let (mut responder, far_end) = duplex(BUFFER_BYTES);
    let ((near_reader, near_writer), (far_reader, far_writer)) = (split(near_end), split(far_end));
    let (initiated, responded, (), ()) = futures::join!(
        async move { Session::initiate(&mut initiator, &initiator_key, responder_id).await },
        async move { Session::respond(&mut responder, &responder_key).await },
        relay_bytes(near_reader, far_writer, initiator_mask),
        relay_bytes(far_reader, near_writer, responder_mask),
    );
    let (initiated, responded) = (initiated.ok()?, responded.ok()?);
    assert_eq!(responded.remote_id, initiator_id);
    let mut masks = (initiator_mask.iter().take(116)).chain(responder_mask.iter().take(50));
    assert!(masks.all(|&byte| byte == 0), "a corrupt act was accepted");
    Some((initiated, responded))
}

async fn relay_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    mask: &[u8],
) {
    let (mut buffer, mut mask) = ([0; BUFFER_BYTES], mask.iter());
    while let Ok(size @ 1..) = reader.read(&mut buffer).await {
        apply_mask(&mut buffer[..size], &mut mask);
        let _ = writer.write_all(&buffer[..size]).await;
    }
    let _ = writer.shutdown().await;
}

fn apply_mask(bytes: &mut [u8], mask: &mut std::slice::Iter<u8>) {
    for (byte, mask_byte) in bytes.iter_mut().zip(mask) {
        *byte ^= mask_byte;
    }
}
