//! A message as it is taken from a partition.

use rdkafka::Timestamp;

pub struct Message<'a> {
    pub partition: i32,
    pub offset: u64,
    pub digest: u32,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
}

impl<'a> Message<'a> {
    pub fn of(fetched: &'a impl rdkafka::Message) -> Self {
        let (key, value) = (fetched.key(), fetched.payload());
        let digest = digest(fetched.timestamp(), key, value);
        Self { partition: fetched.partition(), offset: fetched.offset() as u64, digest, key, value }
    }
}

/// What tells a message from another that has since got its offset.
fn digest(time: Timestamp, key: Option<&[u8]>, value: Option<&[u8]>) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&time.to_millis().unwrap_or_default().to_be_bytes());
    key.into_iter().chain(value).for_each(|part| hasher.update(part));
    hasher.finalize()
}
