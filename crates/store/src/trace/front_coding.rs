//! How a run's segments are listed in manifests and messages: each long bound leaves out what it shares with the one before.
//!
//! A bound is as long as the rows on both sides of it begin alike. So a run has such a beginning once, and not twice for each
//! segment. That holds in memory too, also for a list that was stored whole, as all were until format 28.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserializer, Serializer};

use super::run::Entry;
use crate::Key;

pub(super) fn serialize<S: Serializer>(entries: &[Entry], serializer: S) -> Result<S::Ok, S::Error> {
    let first = Key::default();
    let mut previous = &first;
    serializer.collect_seq(entries.iter().map(|entry| {
        let (start, end) = (&entry.bounds.start, &entry.bounds.end);
        match (start.bytes_worth_sharing(std::mem::replace(&mut previous, end)), end.bytes_worth_sharing(start)) {
            (0, 0) => Cow::Borrowed(entry),
            elided => {
                Cow::Owned(Entry { bounds: start.suffix(elided.0)..end.suffix(elided.1), elided, ..entry.clone() })
            }
        }
    }))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Entry>, D::Error> {
    deserializer.deserialize_seq(Entries)
}

struct Entries;

impl<'de> Visitor<'de> for Entries {
    type Value = Vec<Entry>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the segments of a run")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut stored: A) -> Result<Vec<Entry>, A::Error> {
        let (mut entries, mut previous) = (Vec::with_capacity(1), Key::default());
        while let Some(mut entry) = stored.next_element::<Entry>()? {
            let elided = std::mem::take(&mut entry.elided);
            for (bound, elided) in [(&mut entry.bounds.start, elided.0), (&mut entry.bounds.end, elided.1)] {
                match elided {
                    0 => bound.share_with(&previous),
                    _ if elided <= previous.len() => *bound = previous.spliced(elided, bound),
                    _ => return Err(A::Error::custom("a bound shares more than the one before it has")),
                }
                previous = bound.clone();
            }
            entries.push(entry);
        }
        entries.shrink_to_fit();
        Ok(entries)
    }
}
