//! BOLT 8's encrypted message frames.

use std::io;

use bytes::{Buf, BytesMut};
use tokio_util::codec::{Decoder, Encoder};

use super::noise::{CipherState, TAG_SIZE};
use super::{Message, WireError};

const HEADER_SIZE: usize = 2 + TAG_SIZE;

/// Encrypts the messages of one [`super::Session`].
pub struct MessageEncoder {
    pub(super) state: CipherState,
}

/// Decrypts the messages of one [`super::Session`]. It reserves no memory for a claimed size.
pub struct MessageDecoder {
    pub(super) state: CipherState,
    /// The size of the next message and its tag, once its header is decrypted.
    body_size: Option<usize>,
}

/// Why a framed stream ended.
#[derive(Debug, thiserror::Error)]
pub enum CodecError {
    /// The connection failed; a new one may work.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The frame is not the next one of the authenticated peer.
    #[error("a frame has an invalid authentication tag")]
    InvalidTag,
    /// The message is invalid.
    #[error(transparent)]
    Wire(#[from] WireError),
}

impl MessageEncoder {
    pub(super) fn new(state: CipherState) -> Self {
        Self { state }
    }

    /// Appends the frame of the encoded message `bytes` to `buffer`.
    pub fn encode_bytes(&mut self, bytes: &[u8], buffer: &mut BytesMut) -> Result<(), WireError> {
        let size = bytes.len();
        let header = u16::try_from(size).map_err(|_| WireError::TooLong { size })?;
        buffer.reserve(HEADER_SIZE + size + TAG_SIZE);
        for plaintext in [&header.to_be_bytes(), bytes] {
            let start = buffer.len();
            buffer.extend_from_slice(plaintext);
            let tag = self.state.encrypt(&[], &mut buffer[start..]);
            buffer.extend_from_slice(&tag);
        }
        Ok(())
    }
}

impl MessageDecoder {
    pub(super) fn new(state: CipherState) -> Self {
        Self {
            state,
            body_size: None,
        }
    }
}

impl Decoder for MessageDecoder {
    type Item = Message;
    type Error = CodecError;

    fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<Message>, CodecError> {
        loop {
            let size = self.body_size.unwrap_or(HEADER_SIZE);
            let Some(ciphertext) = buffer.get_mut(..size) else {
                return Ok(None);
            };
            let mut plaintext =
                (self.state.decrypt(&[], ciphertext)).ok_or(CodecError::InvalidTag)?;
            if self.body_size.take().is_some() {
                let message = Message::decode(plaintext);
                buffer.advance(size);
                return Ok(Some(message?));
            }
            self.body_size = Some(usize::from(plaintext.get_u16()) + TAG_SIZE);
            buffer.advance(size);
        }
    }
}

impl Encoder<Message> for MessageEncoder {
    type Error = CodecError;

    fn encode(&mut self, message: Message, buffer: &mut BytesMut) -> Result<(), CodecError> {
        Ok(self.encode_bytes(&message.encode()?, buffer)?)
    }
}
