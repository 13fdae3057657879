//! A message as it is taken from a partition.

use std::ffi::CStr;

use rdkafka::Timestamp;

/// The header with which Debezium marks the insertion that is the second half of a change of key.
pub const OLD_KEY_HEADER: &CStr = c"__debezium.oldkey";

pub struct Message<'a> {
    pub partition: i32,
    pub offset: u64,
    pub digest: u32,
    pub timestamp_ms: Option<i64>,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    /// Whether it has the [`OLD_KEY_HEADER`].
    pub has_old_key: bool,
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
            has_old_key: false,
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
