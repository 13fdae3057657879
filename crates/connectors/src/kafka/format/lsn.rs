//! Finds a change event's place in upstream's log, ahead of decoding it.

use seamline_core::Result;

use super::binary::{Buffer, Digests, Schemas, Serialization};
use super::columns::Columns;
use crate::kafka::registry::subject;

pub struct LsnFinder {
    schemas: Option<Schemas>,
    buffer: Buffer,
}

impl LsnFinder {
    pub fn new(serialization: &Serialization, topic: &str) -> Self {
        Self { schemas: Schemas::new(serialization, subject(topic, "value"), true), buffer: Buffer::default() }
    }

    /// The last `lsn` in an event, which is that of its `source`. Its JSON isn't parsed, as this only breaks ties: the decoder checks
    /// a truncation's order by itself. Fails if the schema registry is down.
    pub fn find(&mut self, event: &[u8]) -> Result<Option<u64>> {
        let Some(schemas) = &mut self.schemas else { return Ok(in_json(event)) };
        let lsn = schemas
            .decode(event, &Columns::default(), &mut Digests::new(), &mut self.buffer)
            .ok()
            .and_then(|it| in_json(it.text.as_bytes()));
        schemas.check_registry().map(|()| lsn)
    }
}

fn in_json(event: &[u8]) -> Option<u64> {
    const NAME: &[u8] = br#""lsn":"#;
    let rest = event[memchr::memmem::rfind(event, NAME)? + NAME.len()..].trim_ascii_start();
    str::from_utf8(rest.split(|byte| !byte.is_ascii_digit()).next()?).ok()?.parse().ok()
}
