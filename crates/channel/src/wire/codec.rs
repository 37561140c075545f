//! Message framing for a byte stream without BOLT 8.

use std::io;

use bytes::{Buf, BufMut, BytesMut};
use tokio_util::codec::{Decoder, Encoder};

use super::{Message, WireError};

const PREFIX_SIZE: usize = 2;

/// Frames each message with its size as a big-endian `u16`, in plaintext.
#[derive(Clone, Copy, Debug, Default)]
pub struct MessageCodec;

/// Why a framed stream ended.
#[derive(Debug, thiserror::Error)]
pub enum CodecError {
    /// The connection failed; a new one may work.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The message is invalid.
    #[error(transparent)]
    Wire(#[from] WireError),
}

impl Decoder for MessageCodec {
    type Item = Message;
    type Error = CodecError;

    fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<Message>, CodecError> {
        let Some(prefix) = buffer.first_chunk() else {
            return Ok(None);
        };
        let frame_size = PREFIX_SIZE + usize::from(u16::from_be_bytes(*prefix));
        let Some(bytes) = buffer.get(PREFIX_SIZE..frame_size) else {
            buffer.reserve(frame_size - buffer.len());
            return Ok(None);
        };
        let message = Message::decode(bytes);
        buffer.advance(frame_size);
        Ok(Some(message?))
    }
}

impl Encoder<Message> for MessageCodec {
    type Error = CodecError;

    fn encode(&mut self, message: Message, buffer: &mut BytesMut) -> Result<(), CodecError> {
        let bytes = message.encode()?;
        buffer.put_u16(bytes.len() as u16);
        buffer.put_slice(&bytes);
        Ok(())
    }
}
