//! A message as it is taken from a partition.

use std::ffi::CStr;

use rdkafka::Timestamp;
use rdkafka::message::{Header, Headers, OwnedHeaders};

const DEBEZIUM_HEADER_PREFIX: &str = "__debezium.";
const NEW_KEY_HEADER: &str = "__debezium.newkey";
const OLD_KEY_HEADER: &str = "__debezium.oldkey";

/// The header in which a sink gives the committed epoch at which a message was its key's row, in decimal.
pub const EPOCH_HEADER: &CStr = c"seamline-epoch";
/// The header that has that sink's signature.
pub const SINK_HEADER: &CStr = c"seamline-sink";
/// The header that has its cluster's tag.
pub const CLUSTER_HEADER: &CStr = c"seamline-cluster";
/// Those that say who wrote a message.
pub const WRITER_HEADERS: [&CStr; 2] = [SINK_HEADER, CLUSTER_HEADER];

/// What a message's headers show.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    #[default]
    None,
    /// Debezium wrote it.
    Debezium,
    /// It is also the deletion that is the first half of a change of key.
    OldKey,
    /// It is also the insertion that is the second half of a change of key.
    NewKey,
}

impl Mark {
    /// That of a header whose name these bytes begin with.
    pub fn of_header(name: &[u8]) -> Self {
        match name.starts_with(DEBEZIUM_HEADER_PREFIX.as_bytes()) {
            true if name.starts_with(OLD_KEY_HEADER.as_bytes()) => Self::NewKey,
            true if name.starts_with(NEW_KEY_HEADER.as_bytes()) => Self::OldKey,
            true => Self::Debezium,
            false => Self::None,
        }
    }

    /// The headers for a copy of the message.
    pub fn to_headers(self) -> Option<OwnedHeaders> {
        let key = match self {
            Self::NewKey => OLD_KEY_HEADER,
            Self::OldKey => NEW_KEY_HEADER,
            Self::Debezium | Self::None => DEBEZIUM_HEADER_PREFIX,
        };
        (self != Self::None).then(|| OwnedHeaders::new_with_capacity(1).insert(Header { key, value: None::<&str> }))
    }

    /// The reverse of [`Self::to_headers`].
    pub fn from_headers(headers: Option<&OwnedHeaders>) -> Self {
        headers.map_or(Self::None, |headers| Self::of_header(headers.get(0).key.as_bytes()))
    }
}

#[derive(Default)]
pub struct Message<'a> {
    pub partition: i32,
    pub offset: u64,
    pub digest: u32,
    pub timestamp_ms: Option<i64>,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    pub mark: Mark,
    /// The end of the last [gap](super::gaps) in its partition, if that may have had an earlier message of its key.
    pub gap: Option<u64>,
    /// Whether it was sent before its topic was attached. The table's rows may then be newer.
    pub is_backlog: bool,
}

impl<'a> Message<'a> {
    pub fn of(fetched: &'a impl rdkafka::Message) -> Self {
        let (key, value) = (fetched.key(), fetched.payload());
        let digest = digest(fetched.timestamp(), key, value);
        Self {
            partition: fetched.partition(),
            offset: fetched.offset() as u64,
            digest,
            timestamp_ms: fetched.timestamp().to_millis(),
            key,
            value,
            ..Self::default()
        }
    }
}

/// What tells a message from another that has since got its offset.
fn digest(time: Timestamp, key: Option<&[u8]>, value: Option<&[u8]>) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&time.to_millis().unwrap_or_default().to_be_bytes());
    key.into_iter().chain(value).for_each(|part| hasher.update(part));
    hasher.finalize()
}
