//! The frame format: a version byte, a big-endian `u32` length, and the payload.
//! A frame with an empty payload is a heartbeat.

use bytes::{Buf, Bytes, BytesMut};

use crate::ReceiveError;

/// The version byte of every frame.
pub const FRAME_VERSION: u8 = 6;
/// The largest payload of one frame.
pub const MAX_FRAME_BYTES: usize = 16 << 20;
const HEADER_BYTES: usize = 5;

/// Removes one complete frame from the front of `buffer` and returns its payload, or returns
/// `None` if more bytes are needed. A bad header is refused before its payload arrives.
pub fn decode_frame(buffer: &mut BytesMut) -> Result<Option<Bytes>, ReceiveError> {
    let Some(&[version, ref length @ ..]) = buffer.first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    if version != FRAME_VERSION {
        return Err(ReceiveError::UnsupportedVersion(version));
    }
    let length = u32::from_be_bytes(*length) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(ReceiveError::FrameTooLarge(length));
    }
    if buffer.len() < HEADER_BYTES + length {
        return Ok(None);
    }
    buffer.advance(HEADER_BYTES);
    Ok(Some(buffer.split_to(length).freeze()))
}

/// Appends a frame to `buffer`. `payload` must not exceed `MAX_FRAME_BYTES`.
pub(crate) fn encode_frame(payload: &[u8], buffer: &mut Vec<u8>) {
    buffer.reserve(HEADER_BYTES + payload.len());
    encode_header(payload.len(), buffer);
    buffer.extend_from_slice(payload);
}

/// Appends the part of a frame that precedes its payload to `buffer`.
pub(crate) fn encode_header(payload_length: usize, buffer: &mut Vec<u8>) {
    buffer.push(FRAME_VERSION);
    buffer.extend_from_slice(&(payload_length as u32).to_be_bytes());
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn format_is_stable() {
        let mut buffer = Vec::new();
        encode_frame(b"ab", &mut buffer);
        assert_eq!(buffer, [6, 0, 0, 0, 2, b'a', b'b']);
    }

    #[test]
    fn bad_header_is_refused_without_its_payload() {
        let oversized = decode_frame(&mut BytesMut::from(&[6, 1, 0, 0, 1][..]));
        assert!(matches!(
            oversized,
            Err(ReceiveError::FrameTooLarge(0x0100_0001))
        ));
        let future = decode_frame(&mut BytesMut::from(&[7, 0, 0, 0, 1][..]));
        assert!(matches!(future, Err(ReceiveError::UnsupportedVersion(7))));
    }

    proptest! {
        #[test]
        fn frames_survive_any_segmentation(
            payloads in vec(vec(any::<u8>(), 0..50), 0..10),
            segment_bytes in 1..40usize,
        ) {
            let mut stream = Vec::new();
            payloads.iter().for_each(|payload| encode_frame(payload, &mut stream));
            let (mut buffer, mut decoded) = (BytesMut::new(), Vec::new());
            for segment in stream.chunks(segment_bytes) {
                buffer.extend_from_slice(segment);
                while let Some(payload) = decode_frame(&mut buffer).unwrap() {
                    decoded.push(payload.to_vec());
                }
            }
            prop_assert_eq!(decoded, payloads);
        }

        #[test]
        fn arbitrary_bytes_are_consumed_only_as_whole_frames(bytes in vec(0..=FRAME_VERSION, 0..30)) {
            let mut buffer = BytesMut::from(&bytes[..]);
            let consumed_bytes = match decode_frame(&mut buffer) {
                Ok(Some(payload)) => HEADER_BYTES + payload.len(),
                _ => 0,
            };
            prop_assert_eq!(&buffer[..], &bytes[consumed_bytes..]);
        }
    }
}
