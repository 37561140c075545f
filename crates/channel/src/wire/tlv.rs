//! BOLT 1's type-length-value streams.

use super::{WireError, encoding::Field};

/// The records of a well-formed TLV stream that no field has taken yet.
pub(super) struct TlvStream<'a>(Vec<(u64, &'a [u8])>);

impl<'a> TlvStream<'a> {
    /// Parses all of `input`.
    pub fn read(input: &mut &'a [u8]) -> Result<Self, WireError> {
        let mut records: Vec<(u64, &[u8])> = Vec::new();
        while !input.is_empty() {
            let tlv_type = read_big_size(input)?;
            if records
                .last()
                .is_some_and(|&(previous_type, _)| previous_type >= tlv_type)
            {
                return Err(WireError::UnorderedTlv { tlv_type });
            }
            let length =
                usize::try_from(read_big_size(input)?).map_err(|_| WireError::Truncated)?;
            records.push((
                tlv_type,
                input.split_off(..length).ok_or(WireError::Truncated)?,
            ));
        }
        Ok(Self(records))
    }

    pub fn take_optional<T: Field>(&mut self, tlv_type: u64) -> Result<Option<T>, WireError> {
        let Ok(index) = self.0.binary_search_by_key(&tlv_type, |record| record.0) else {
            return Ok(None);
        };
        let (_, mut bytes) = self.0.remove(index);
        let value = T::read(&mut bytes)?;
        if !bytes.is_empty() {
            return Err(WireError::OversizedTlv { tlv_type });
        }
        Ok(Some(value))
    }

    pub fn take_required<T: Field>(&mut self, tlv_type: u64) -> Result<T, WireError> {
        self.take_optional(tlv_type)?
            .ok_or(WireError::MissingTlv { tlv_type })
    }

    pub fn take_or_default<T: Field + Default>(&mut self, tlv_type: u64) -> Result<T, WireError> {
        self.take_optional(tlv_type).map(Option::unwrap_or_default)
    }

    /// Ignores the remaining odd records, and fails on an even one.
    pub fn finish(&self) -> Result<(), WireError> {
        match self.0.iter().find(|(tlv_type, _)| tlv_type % 2 == 0) {
            Some(&(tlv_type, _)) => Err(WireError::UnknownEvenTlv { tlv_type }),
            None => Ok(()),
        }
    }
}

/// Appends a record. Callers write types in ascending order.
pub(super) fn write_required(tlv_type: u64, value: &impl Field, output: &mut Vec<u8>) {
    let mut bytes = Vec::new();
    value.write(&mut bytes);
    write_big_size(tlv_type, output);
    write_big_size(bytes.len() as u64, output);
    output.extend(bytes);
}

pub(super) fn write_optional(tlv_type: u64, value: &Option<impl Field>, output: &mut Vec<u8>) {
    if let Some(value) = value {
        write_required(tlv_type, value, output);
    }
}

pub(super) fn write_big_size(value: u64, output: &mut Vec<u8>) {
    match value {
        0..0xfd => (value as u8).write(output),
        0xfd..0x1_0000 => (0xfdu8, value as u16).write(output),
        0x1_0000..0x1_0000_0000 => (0xfeu8, value as u32).write(output),
        _ => (0xffu8, value).write(output),
    }
}

pub(super) fn read_big_size(input: &mut &[u8]) -> Result<u64, WireError> {
    let (value, minimum) = match u8::read(input)? {
        0xfd => (u16::read(input)?.into(), 0xfd),
        0xfe => (u32::read(input)?.into(), 0x1_0000),
        0xff => (u64::read(input)?, 0x1_0000_0000),
        byte => (byte.into(), 0),
    };
    (value >= minimum)
        .then_some(value)
        .ok_or(WireError::NonMinimalBigSize)
}
