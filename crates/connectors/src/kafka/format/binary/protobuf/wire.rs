//! Protobuf's wire format, which can be taken apart without a schema.

use crate::kafka::format::record::Reason;

pub const VARINT: u64 = 0;
pub const FIXED_64: u64 = 1;
pub const DELIMITED: u64 = 2;
pub const FIXED_32: u64 = 5;

/// One value, as a message has it.
#[derive(Clone, Copy)]
pub enum Wire<'a> {
    Varint(u64),
    Fixed64(u64),
    Delimited(&'a [u8]),
    Fixed32(u32),
}

impl<'a> Wire<'a> {
    /// Takes a value of this wire type off the front.
    pub fn take(wire_type: u64, rest: &mut &'a [u8]) -> Result<Self, Reason> {
        Ok(match wire_type {
            VARINT => Self::Varint(varint(rest)?),
            FIXED_64 => Self::Fixed64(u64::from_le_bytes(bytes(rest, 8)?.as_chunks().0[0])),
            DELIMITED => Self::Delimited(varint(rest).and_then(|count| bytes(rest, count as usize))?),
            FIXED_32 => Self::Fixed32(u32::from_le_bytes(bytes(rest, 4)?.as_chunks().0[0])),
            _ => return Err("it has a group, or an unknown wire type".into()),
        })
    }
}

pub fn varint(rest: &mut &[u8]) -> Result<u64, Reason> {
    prost::encoding::decode_varint(rest).map_err(|_| "an integer is cut off, or too long".into())
}

fn bytes<'a>(rest: &mut &'a [u8], count: usize) -> Result<&'a [u8], Reason> {
    rest.split_off(..count).ok_or_else(|| "it ends too early".into())
}
