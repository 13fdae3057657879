//! Finds a lost tombstone without any clock.
//!
//! > Compaction leaves each key its last message, unless that is a tombstone.
//!
//! So a stored row whose key has no message in the topic has been deleted. An *audit* looks for such rows, which takes a read of the
//! whole topic. It is made where only [wall clocks](super::tombstones) say that a gap is harmless: before a readable table passes the
//! first such gap, and again when it reaches the topic's end, as a tombstone that was old already may have gone meanwhile.

use std::collections::BTreeSet;

use seamline_core::Result;

use super::decode::Decoded;
use super::history_token::LastReads;
use super::reread::Reread;
use super::row_key::row_keys;
use super::sink::topic::Ranges;
use super::stop;
use crate::ledger::{Ledger, hash};
use crate::moment::Moment;

/// How often the topic is read up to its present end. During one read, a key's message may give way to a later one behind that end.
const MAX_READS: usize = 3;

/// When one worker's batches need an audit.
pub struct Schedule {
    /// The partitions that have passed an unproven gap, and have yet to reach their ends.
    unproven: BTreeSet<i32>,
    is_readable: bool,
}

impl Schedule {
    pub fn new(committed: &LastReads, is_readable: bool) -> Self {
        let unproven = committed.iter().filter(|(_, read)| read.has_unproven_gap).map(|(&partition, _)| partition);
        Self { unproven: unproven.collect(), is_readable }
    }

    /// Whether an audit must pass before the batch with these offsets is written. They are left as they will be after that.
    pub fn is_due(&mut self, offsets: &mut LastReads) -> bool {
        let (was_proven, mut has_unproven) = (self.unproven.is_empty(), false);
        for (&partition, read) in offsets.iter_mut().filter(|(_, read)| read.has_unproven_gap) {
            (read.has_unproven_gap, has_unproven) = (!read.was_complete_here(Moment::now()), true);
            _ = if read.has_unproven_gap { self.unproven.insert(partition) } else { self.unproven.remove(&partition) };
        }
        has_unproven && (self.unproven.is_empty() || was_proven && self.is_readable)
    }
}

/// Stops the table if it has a row without a message. A topic that has lost its beginning shows nothing.
pub fn run(both: &Reread) -> Result<()> {
    let (brokers, key, mut ledger) = (&both.topic.brokers, both.target.key(), Ledger::<()>::new());
    let is_trimmed = || brokers.bounds().map(|bounds| bounds.starts.into_values().any(|start| start > 0));
    if is_trimmed()? {
        return Ok(());
    }
    tracing::info!(table = both.target.table.0, "a table's keys are compared with its topic");
    loop {
        both.rows(key, |rows| {
            let keys = row_keys(rows.columns(), &Vec::from_iter(0..key.len()))?;
            keys.iter().for_each(|key| _ = ledger.entry(hash(key.data()), || ()));
            Ok(())
        })?;
        strike_out_keys_with_messages(both, &mut ledger)?;
        if !ledger.entries.is_empty() && !is_trimmed()? {
            return Err(stop::lost_tombstones(&brokers.settings.topic));
        } else if !ledger.next_slice() {
            return Ok(());
        }
    }
}

fn strike_out_keys_with_messages(both: &Reread, ledger: &mut Ledger<()>) -> Result<()> {
    let mut read_until = both.topic.brokers.bounds()?.starts;
    for _ in 0..MAX_READS {
        if ledger.entries.is_empty() {
            break;
        }
        let ends = both.topic.survey()?.1.ends.into_iter();
        let unread = Ranges::from_iter(ends.map(|(at, end)| (at, read_until.get(&at).copied().unwrap_or(0)..end)));
        let strike_out = |Decoded { replay, rejects, .. }| {
            let keys = row_keys(replay.put.rows.columns(), both.target.key())?;
            for key in keys.iter().map(|key| key.data()).chain(rejects.iter().filter_map(|it| it.row_key.as_deref())) {
                ledger.entries.remove(&hash(key));
            }
            Ok(())
        };
        let mut decoder = both.decoder()?;
        decoder.ignores_truncations = true;
        read_until = both.messages(&mut decoder, &unread, |_| true, strike_out)?.offsets;
    }
    Ok(())
}
