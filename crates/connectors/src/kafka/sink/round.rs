//! One round of a sink: from a checkpoint to a commit.
//!
//! The changes since, and the messages that are read back, only tell which keys to look at. What is sent for those is read from
//! the relation at the commit. So a key gets at most one message in a round, which no retry can reorder, and a key that
//! two rows have is noticed.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use futures::{TryStreamExt, stream};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::{Pin, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::source::Sink;
use seamline_core::source_writer::SourceWriter;
use seamline_core::subscription::ChangeFeedEvent;
use seamline_core::{Error, Position, RelationId, Result, SqlState};
use seamline_sql::{Field, Type, comparison_key};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::checkpoint::Digests;
use super::format::Encoder;
use super::ownership::{Overwrites, Writer};
use super::partitions::partition_of;
use super::producer::{BatchBytes, Producer};
use super::settings::SinkSettings;
use super::topic::{Found, Ranges, Reached, Topic, check_wanted};
use crate::kafka::brokers::Offsets;
use crate::kafka::row_key::row_keys;
use crate::ledger::{Entry, Hash, Ledger, hash};
use crate::sink::{ChangeFeed, changes_since, input};
use crate::vault::Vault;

const UNIQUE_VIOLATION: SqlState = SqlState::new("23505");
/// The most keys that a read looks up. For more it scans.
const MAX_LOOKUPS: usize = 100_000;
const MAX_LOOKUP_BYTES: usize = 8 << 20;

/// A sink's clients, and what they have learnt in earlier rounds.
pub struct Clients {
    settings: SinkSettings,
    vault: Vault,
    pub topic: Topic,
    producer: Producer,
    waiter: Waiter,
    generation: Arc<dyn SourceWriter>,
    /// Why the sink has given way, if it has.
    superseded: Option<Error>,
}

/// Waits for the cluster, on a thread outside its runtime.
#[derive(Clone)]
struct Waiter(Handle, CancellationToken);

impl Waiter {
    fn wait<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let Self(runtime, stopped) = self;
        let output = runtime.block_on(stopped.run_until_cancelled(future));
        check_wanted(stopped).and_then(|()| output.expect("it wasn't cancelled"))
    }
}

impl Clients {
    pub fn new(
        settings: SinkSettings,
        vault: Vault,
        batch_bytes: BatchBytes,
        runtime: Handle,
        generation: Arc<dyn SourceWriter>,
        stopped: CancellationToken,
    ) -> Result<Self> {
        let topic = Topic::new(settings.connection.clone(), stopped.clone())?;
        let (producer, waiter) = (Producer::new(&settings, batch_bytes, stopped.clone())?, Waiter(runtime, stopped));
        Ok(Self { settings, vault, topic, producer, waiter, generation, superseded: None })
    }

    /// Waits for what a failed round has sent, which the next one reads back. Fails if the sink has given way.
    pub fn settle(&mut self) -> Result<()> {
        self.superseded.clone().map_or(Ok(()), Err)?;
        self.producer.flush().map(drop)
    }
}

/// Which of a round's messages a pass over its keys sends.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    All,
    Tombstones,
    Values,
}

/// What a round knows of a key that may need a message.
#[derive(Default)]
struct Candidate {
    key: Box<[u8]>,
    /// The sum of the hashes of the rows that it has gained, less those that it has lost.
    change: Hash,
    /// The hash of the value of its last message, if that was read back.
    found: Option<Hash>,
    /// The other partitions than its own in which it has messages, and whether the last one there has a value.
    misplaced: Vec<(i32, bool)>,
    has_row: bool,
}

/// No value's hash.
const TOMBSTONE: Hash = Hash::MAX;
/// Stands for any value that another cluster's sink has sent. Its row is sent again, so that the topic shows its new owner.
const OTHER_CLUSTERS: Hash = Hash::MAX - 1;

impl Candidate {
    fn new(key: &[u8]) -> Self {
        Self { key: key.into(), ..Self::default() }
    }

    /// Whether it needs a message with this value. Unless the round `is_full`, a key that wasn't read back was right before its changes.
    fn needs(&self, value: Hash, is_full: bool) -> bool {
        !self.misplaced.is_empty() || self.found.map_or(self.change != 0 || is_full, |found| found != value)
    }
}

impl Entry for Candidate {
    fn heap_bytes(&self) -> usize {
        self.key.len()
    }
}

pub struct Round<'a> {
    clients: &'a mut Clients,
    snapshot: &'a dyn Snapshot,
    relation: RelationId,
    /// The relation's columns that are sent.
    columns: Vec<usize>,
    /// The places of the key among those.
    key: Vec<usize>,
    key_fields: Vec<Field>,
    keys: Box<dyn Encoder>,
    values: Box<dyn Encoder>,
    partitions: u32,
    epoch: String,
    /// The offsets up to which earlier rounds have made the topic this sink's own, whoever has written there.
    own_before: Offsets,
    /// Whether it compares all rows with the whole topic.
    is_full: bool,
}

impl<'a> Round<'a> {
    pub fn new(
        clients: &'a mut Clients,
        snapshot: &'a dyn Snapshot,
        sink: &Relation,
        partitions: u32,
        own_before: Offsets,
        is_full: bool,
    ) -> Result<Self> {
        let ((relation, columns), key) = (input(sink), sink.sink_columns(Sink::PRIMARY_KEY)?);
        let stored = &snapshot.catalog().get(relation).expect("a sink's relation").columns;
        let types = columns.iter().map(|&column| Type::of(&stored[column]));
        let fields = Vec::from_iter(sink.columns.iter().zip(types).map(|(it, ty)| Field { name: it.name.clone(), ty }));
        let key_fields = pick(&fields, &key);
        let [keys, values] = clients.settings.format.encoders([&key_fields, &fields])?;
        let epoch = snapshot.epoch().to_string();
        Ok(Self {
            clients,
            snapshot,
            relation,
            columns,
            key,
            key_fields,
            keys,
            values,
            partitions,
            epoch,
            own_before,
            is_full,
        })
    }

    /// Sends what has changed `since` a position, unless the messages in `ranges` have it already, and undoes what those have wrong.
    /// Returns the offsets that are then accounted for, with the digests of those that have moved; or none if a full round must follow.
    ///
    /// A full round has a use for the changes too: consumers may know of keys whose messages have since expired.
    pub fn run(mut self, since: Option<Position>, ranges: &Ranges) -> Result<Option<(Offsets, Digests)>> {
        if self.is_full {
            self.check_unique(Selection::default())?;
        }
        // A reader that decodes keys takes `1.0` and `1.00` for one, as it does a key in two partitions. So wherever a row's
        // old key may differ from its new one only in that way, the tombstone must come first.
        let reads_back = ranges.values().any(|range| !range.is_empty());
        let has_spellings = self.key_fields.iter().any(|field| has_several_spellings(field.ty));
        let passes = if reads_back || has_spellings { &[Pass::Tombstones, Pass::Values][..] } else { &[Pass::All] };
        // Each later read goes at least as far as the first.
        let (waiter, mut first_read) = (self.clients.waiter.clone(), None::<Reached>);
        for &pass in passes {
            if pass == Pass::Values {
                self.clients.producer.await_a_later_timestamp()?;
            }
            let mut ledger = Ledger::new();
            loop {
                let changes = waiter.wait(changes_since(self.snapshot, self.relation, since))?;
                if changes.is_none() && !self.is_full {
                    return Ok(None);
                }
                let end = |at, range: &Range<u64>| first_read.as_ref().map_or(range.end, |it| it.offsets[at]);
                let ranges = ranges.iter().map(|(at, range)| (*at, range.start..end(at, range))).collect();
                let reached = self.read_back(&ranges, &mut ledger)?;
                if !reached.is_whole && !self.is_full {
                    return Ok(None);
                } else if reads_back {
                    // Those may be a successor's messages, which must stand. There is none if this generation lasts yet.
                    waiter.wait(self.clients.generation.snapshot())?;
                }
                first_read.get_or_insert(reached);
                let selection = changes.map(|changes| self.note_changes(changes, &mut ledger)).transpose()?;
                let selection = selection.filter(|_| !self.is_full).unwrap_or_default();
                if has_spellings && pass == Pass::Tombstones && !self.is_full && !ledger.entries.is_empty() {
                    self.check_unique(selection.clone())?;
                }
                self.send(pass, selection, &mut ledger)?;
                if !ledger.next_slice() {
                    break;
                }
            }
        }
        let Reached { mut offsets, mut digests, .. } = first_read.expect("a round has a pass");
        for (partition, runs) in self.clients.producer.flush()? {
            let offset = offsets.entry(partition).or_default();
            for (run, digest) in runs {
                if run.start < *offset {
                    return Ok(None);
                } else if run.start == *offset {
                    *offset = run.end;
                    digests.insert(partition, digest);
                }
            }
        }
        Ok(Some((offsets, digests)))
    }

    /// Notes the last message of each key in `ranges`.
    fn read_back(&mut self, ranges: &Ranges, ledger: &mut Ledger<Candidate>) -> Result<Reached> {
        let Clients { topic, settings, vault, superseded, .. } = &mut *self.clients;
        let own_header = settings.signature.to_string();
        let mut overwrites = Overwrites::new(settings, self.snapshot.catalog(), vault);
        topic.read(ranges, |found @ Found { partition, offset, key, value, signature, .. }| {
            let other = (signature != Some(own_header.as_bytes())).then(|| Writer::of(&found)).flatten();
            if let Some(other) = &other {
                let is_own = self.own_before.get(&partition).is_some_and(|&end| offset < end);
                overwrites.check(other, is_own).inspect_err(|error| *superseded = Some(error.clone()))?;
            }
            let Some(key) = key else { return Ok(()) };
            let Some(candidate) = ledger.entry(hash(key), || Candidate::new(key)) else { return Ok(()) };
            if partition == partition_of(key, self.partitions) {
                let is_other_clusters = other.is_some_and(|it| it.cluster != settings.cluster.as_bytes());
                let hash = |value| if is_other_clusters { OTHER_CLUSTERS } else { hash(value) };
                candidate.found = Some(value.map_or(TOMBSTONE, hash));
            } else {
                candidate.misplaced.retain(|&(other, _)| other != partition);
                candidate.misplaced.push((partition, value.is_some()));
            }
            Ok(())
        })
    }

    /// Notes the keys that have changed. Returns a selection that has at least the rows of all keys in the ledger.
    fn note_changes(&mut self, mut change_feed: ChangeFeed, ledger: &mut Ledger<Candidate>) -> Result<Selection> {
        // The keys that were read back are known only by their bytes, and so can't be looked up.
        let (mut lookups, mut count, mut bytes) = (ledger.entries.is_empty().then(Vec::new), 0, 0);
        while let Some(event) = self.clients.waiter.wait(change_feed.try_next())? {
            let ChangeFeedEvent::Changes(_, changes) = event else { continue };
            let (columns, mut firsts) = (pick(&changes.columns, &self.columns), Vec::new());
            let key_columns = pick(&columns, &self.key);
            for (row, &weight) in changes.weights.iter().enumerate() {
                let key = self.keys.encode(&key_columns, row)?;
                let first = || {
                    firsts.push(row as u32);
                    (count, bytes) = (count + 1, bytes + key.len());
                    Candidate::new(key)
                };
                let Some(candidate) = ledger.entry(hash(key), first) else { continue };
                // A row that can't be encoded may be gone by now. If it isn't, sending it fails.
                let value = self.values.encode(&columns, row).map_or_else(|_| rand::random(), hash);
                candidate.change = candidate.change.wrapping_add(value.wrapping_mul(weight as Hash));
            }
            lookups.take_if(|_| count > MAX_LOOKUPS || bytes > MAX_LOOKUP_BYTES);
            if let Some(lookups) = lookups.as_mut().filter(|_| !firsts.is_empty()) {
                lookups.push(take_record_batch(&batch_of(key_columns, changes.len()), &UInt32Array::from(firsts))?);
            }
        }
        let Some(lookups @ [first, ..]) = lookups.as_deref() else { return Ok(Selection::default()) };
        let keys = concat_batches(first.schema_ref(), lookups)?;
        let pin = |(&place, values): (&usize, &ArrayRef)| Pin {
            column: self.columns[place],
            values: batch_of(vec![values.clone()], values.len()),
        };
        let pins = self.key.iter().zip(keys.columns()).map(pin).collect();
        Ok(Selection { pins, pins_are_keys: true, ..Selection::default() })
    }

    /// Sends what the ledger's keys need. A full round also sends the other rows in the ledger's slice.
    fn send(&mut self, pass: Pass, selection: Selection, ledger: &mut Ledger<Candidate>) -> Result<()> {
        if ledger.entries.is_empty() && (!self.is_full || pass == Pass::Tombstones) {
            return Ok(());
        }
        for Candidate { key, misplaced, .. } in ledger.entries.values() {
            for &(partition, _) in misplaced.iter().filter(|(_, has_value)| *has_value && pass != Pass::Values) {
                self.clients.producer.send(partition, key, None, &self.epoch)?;
            }
        }
        self.scan(selection, self.columns.clone(), |this, rows| {
            let key_columns = pick(rows.columns(), &this.key);
            for row in 0..rows.num_rows() {
                let key = this.keys.encode(&key_columns, row)?;
                let key_hash = hash(key);
                let is_due = this.is_full && ledger.covers(key_hash);
                let mut candidate = ledger.entries.get_mut(&key_hash);
                if candidate.is_none() && !is_due {
                    continue;
                } else if candidate.as_mut().is_some_and(|it| std::mem::replace(&mut it.has_row, true)) {
                    return Err(this.repeated(&key_columns, row));
                } else if pass == Pass::Tombstones {
                    continue;
                }
                let value = this.values.encode(rows.columns(), row)?;
                if candidate.is_none_or(|it| it.needs(hash(value), this.is_full)) {
                    this.clients.producer.send(partition_of(key, this.partitions), key, Some(value), &this.epoch)?;
                }
            }
            Ok(())
        })?;
        for Candidate { key, .. } in ledger
            .entries
            .values()
            .filter(|it| pass != Pass::Values && !it.has_row && it.needs(TOMBSTONE, self.is_full))
        {
            self.clients.producer.send(partition_of(key, self.partitions), key, None, &self.epoch)?;
        }
        Ok(())
    }

    /// Fails if any two selected rows have equal keys, in whatever spelling.
    fn check_unique(&mut self, selection: Selection) -> Result<()> {
        let columns = pick(&self.columns, &self.key);
        let primary_key = self.snapshot.catalog().get(self.relation).map_or(&[][..], |it| it.key());
        if !primary_key.is_empty() && primary_key.iter().all(|column| columns.contains(column)) {
            return Ok(());
        }
        let mut ledger = Ledger::new();
        loop {
            self.scan(selection.clone(), columns.clone(), |this, keys| {
                // A type without equality is compared as it is stored.
                let comparable =
                    |(it, values): (&Field, &ArrayRef)| comparison_key(it.ty, values).unwrap_or(values.clone());
                let comparable = Vec::from_iter(this.key_fields.iter().zip(keys.columns()).map(comparable));
                for (row, key) in row_keys(&comparable, &Vec::from_iter(0..comparable.len()))?.iter().enumerate() {
                    let mut is_first = false;
                    let entry = ledger.entry(hash(key.data()), || is_first = true);
                    if entry.is_some() && !is_first {
                        return Err(this.repeated(keys.columns(), row));
                    }
                }
                Ok(())
            })?;
            if !ledger.next_slice() {
                return Ok(());
            }
        }
    }

    fn scan(
        &mut self,
        selection: Selection,
        columns: Vec<usize>,
        mut visit: impl FnMut(&mut Self, RecordBatch) -> Result<()>,
    ) -> Result<()> {
        let streams =
            self.clients.waiter.wait(self.snapshot.read(Read { relation: self.relation, selection, columns }))?;
        let mut batches = stream::select_all(streams);
        while let Some(batch) = self.clients.waiter.wait(batches.try_next())? {
            visit(self, batch)?;
        }
        Ok(())
    }

    fn repeated(&self, key_columns: &[ArrayRef], row: usize) -> Error {
        let text = |(field, values): (&Field, &ArrayRef)| field.ty.to_text(values, row).unwrap_or("NULL".into());
        UNIQUE_VIOLATION.error(format!(
            "several rows have the primary_key ({})=({:.200}); the sink goes on when only one has",
            Vec::from_iter(self.key_fields.iter().map(|field| &*field.name)).join(", "),
            Vec::from_iter(self.key_fields.iter().zip(key_columns).map(text)).join(", ")
        ))
    }
}

/// Whether equal values of a type may be encoded differently, as `0` and `-0` are, or `1 day` and `24:00:00`.
fn has_several_spellings(ty: Type) -> bool {
    matches!(
        ty.element().unwrap_or(ty),
        Type::Numeric | Type::Real | Type::Double | Type::Interval | Type::Character(None) | Type::Foreign(_)
    )
}

fn pick<T: Clone>(all: &[T], places: &[usize]) -> Vec<T> {
    places.iter().map(|&place| all[place].clone()).collect()
}
