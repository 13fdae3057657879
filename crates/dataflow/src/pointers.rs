//! The pointers to stored layers that one worker sends another in an epoch.
//!
//! Each names its objects several times, and has much the same keys as the next. So they travel compressed, all together.

use std::io::Read;

use seamline_store::{ArrangementId, DeliveredLayer};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// The most bytes that one worker's pointers are unpacked to. Only a damaged frame has more.
const MAX_BYTES: u64 = 256 << 20;

/// Layers, each with its arrangement, in the order in which they were delivered.
#[derive(Debug, Default)]
pub(crate) struct Pointers(pub Vec<(ArrangementId, DeliveredLayer)>);

impl Serialize for Pointers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let plain = postcard::to_stdvec(&self.0).map_err(ser::Error::custom)?;
        zstd::bulk::compress(&plain, zstd::DEFAULT_COMPRESSION_LEVEL).map_err(ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Pointers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (packed, mut plain) = (Vec::<u8>::deserialize(deserializer)?, Vec::new());
        let unpacking = zstd::Decoder::with_buffer(&packed[..]).map_err(de::Error::custom)?;
        unpacking.take(MAX_BYTES).read_to_end(&mut plain).map_err(de::Error::custom)?;
        postcard::from_bytes(&plain).map(Self).map_err(de::Error::custom)
    }
}
