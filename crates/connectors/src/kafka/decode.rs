//! From messages to a batch. Each message ends as a change to the table, as nothing if it says nothing, or as a reject;
//! and its offset is in the same batch whichever it is.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Range;

use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::unread_fields::UnreadFields;
use seamline_core::write::{Replay, RowSizes};
use seamline_sql::{Target, Type};

use super::format::{Doubt, Effect, Expectation, Findings, History, Interpreter, Reason, UsedSchema};
use super::message::Message;
use super::omitted::{Dependent, Incomplete};
use super::reject::Reject;
use super::row_key::row_keys;
use super::settings::Settings;
use super::stamps::{Place, Stamp};
use crate::rows::Rows;

/// About what the note of a message's unread fields takes.
const BYTES_PER_UNREAD_FIELDS: usize = 512;

/// The message that a row came from, in case it is rejected after all. A change of key makes two rows of one.
#[derive(Clone, PartialEq)]
struct Origin {
    stamp: Stamp,
    /// How many messages of the batch came before it.
    number: usize,
    /// Where its key and its value lie in [`Decoder::raw`].
    parts: [Option<Range<usize>>; 2],
}

/// What a series of messages has come to.
pub struct Decoded {
    pub replay: Replay,
    /// That of each row's message.
    pub stamps: Vec<Stamp>,
    /// In the order of their messages.
    pub rejects: Vec<Reject>,
    pub incomplete: Incomplete,
    /// What some rows expect of the stored ones with their keys.
    pub expectations: BTreeMap<usize, Expectation>,
    /// Those of its rows' messages that the catalog may lack.
    pub unread_fields: UnreadFields,
    /// The messages with values that may be false, each with the columns of those.
    pub doubted: BTreeMap<Place, Vec<(Doubt, usize)>>,
    /// The columns that some message's schema has shown to have no default.
    pub without_default: BTreeSet<usize>,
    /// Whether its last row is a deletion that may be half of a change of key. The next batch with any row repeats that first.
    pub awaits_new_key: bool,
    pub repeats_deletion: bool,
    pub schemas: Vec<UsedSchema>,
}

pub struct Decoder {
    interpreter: Interpreter,
    rows: Rows,
    origins: Vec<Origin>,
    /// By row.
    expectations: BTreeMap<usize, Expectation>,
    /// Whether the table is to be emptied before these rows.
    truncates: bool,
    /// Whether it keeps the rows before a truncation, as a reader that looks for keys needs.
    pub ignores_truncations: bool,
    /// That of the deletion which is to be repeated before the next message.
    to_repeat: Option<Stamp>,
    repeats_deletion: bool,
    raw: Vec<u8>,
    rejected: Vec<(Origin, Reason)>,
    /// With the number of the message that has them.
    unread_fields: Vec<(usize, UnreadFields)>,
    doubted: BTreeMap<Place, Vec<(Doubt, usize)>>,
    without_default: BTreeSet<usize>,
    messages: usize,
    /// The columns in which a number may have an exponent that stands for many digits.
    numeric_columns: Vec<usize>,
    /// The digits that those exponents stand for.
    expanded_bytes: usize,
    row_sizes: RowSizes,
}

impl Decoder {
    /// `history` is that of the messages which the table has read before.
    pub fn new(target: Target, settings: &Settings, history: History, row_sizes: RowSizes) -> Result<Self> {
        let is_numeric = |ty: Type| matches!(ty.element().unwrap_or(ty), Type::Numeric | Type::Decimal { .. });
        Ok(Self {
            numeric_columns: (0..).zip(target.types()).filter(|it| is_numeric(it.1)).map(|it| it.0).collect(),
            interpreter: Interpreter::new(
                &target,
                settings.format,
                &settings.serialization,
                &settings.topic,
                history,
                target.relation.merges_partitions(),
            )?,
            doubted: BTreeMap::new(),
            without_default: BTreeSet::new(),
            expectations: BTreeMap::new(),
            truncates: false,
            ignores_truncations: false,
            to_repeat: None,
            repeats_deletion: false,
            rows: Rows::new(target),
            origins: Vec::new(),
            raw: Vec::new(),
            rejected: Vec::new(),
            unread_fields: Vec::new(),
            messages: 0,
            expanded_bytes: 0,
            row_sizes,
        })
    }

    pub fn table(&self) -> &Relation {
        &self.rows.target().relation
    }

    /// What is to be committed with the offsets of the messages taken so far.
    pub fn history(&self) -> &History {
        self.interpreter.history()
    }

    /// Whether the next message may need the row that the last one has deleted.
    pub fn awaits_new_key(&self) -> bool {
        self.interpreter.awaits_new_key(&self.rows)
    }

    /// About how many bytes it holds, or its rows will displace if that is more.
    pub fn bytes(&self) -> usize {
        let held = self.raw.len() + self.rows.bytes() + self.expanded_bytes + self.rejected.len() * size_of::<Reject>();
        let held = held + self.unread_fields.len() * BYTES_PER_UNREAD_FIELDS;
        held.max(self.row_sizes.displaced_by(self.rows.target().table, self.rows.len()))
    }

    pub fn take(&mut self, message: Message) {
        if let Some(stamp) = self.to_repeat.take() {
            self.interpreter.repeat_deletion(&mut self.rows);
            (self.origins, self.repeats_deletion) = (vec![self.origin(stamp, [None, None])], true);
        }
        let Message { partition, offset, timestamp_ms, key, value, gap, .. } = message;
        let (before, mut findings) = (self.rows.len(), Findings::default());
        let effect = self.interpreter.interpret(&mut self.rows, &message, &mut findings);
        let Findings { lsn, expectation, unread_fields, doubted, without_default } = findings;
        self.without_default.extend(without_default);
        self.doubted.extend((!doubted.is_empty()).then_some(((partition, offset), doubted)));
        let origin = self.origin(Stamp { place: (partition, offset), timestamp_ms, lsn, gap }, [key, value]);
        if effect.is_ok() && self.rows.len() > before {
            self.unread_fields.extend((!unread_fields.is_empty()).then_some((origin.number, unread_fields)));
            self.expectations.extend(expectation.map(|it| (self.rows.len() - 1, it)));
        }
        match effect {
            Ok(Effect::Rows) => {
                self.expanded_bytes += expanded_bytes(&self.rows, &self.numeric_columns, before);
                self.origins.resize(self.rows.len(), origin);
            }
            Ok(Effect::Doubt(reason)) => {
                self.expanded_bytes += expanded_bytes(&self.rows, &self.numeric_columns, before);
                self.origins.resize(self.rows.len(), origin);
                // Without its key and its value, the reject is neither superseded nor decoded again.
                self.pass_over(partition, offset, reason);
            }
            Ok(Effect::Truncation) if self.ignores_truncations => {}
            Ok(Effect::Truncation) => {
                self.clear();
                self.rejected.clear();
                self.truncates = true;
            }
            Err(reason) => {
                self.interpreter.record_reject();
                self.rows.truncate(before);
                self.rejected.push((origin, reason));
            }
        }
    }

    /// Rejects a message that can't be had.
    pub fn pass_over(&mut self, partition: i32, offset: u64, reason: Reason) {
        let origin = self.origin(Stamp { place: (partition, offset), ..Stamp::default() }, [None, None]);
        self.rejected.push((origin, reason));
    }

    fn origin(&mut self, stamp: Stamp, parts: [Option<&[u8]>; 2]) -> Origin {
        let parts = parts.map(|part| {
            self.raw.extend_from_slice(part?);
            Some(self.raw.len() - part?.len()..self.raw.len())
        });
        self.messages += 1;
        Origin { stamp, number: self.messages - 1, parts }
    }

    /// All that has been taken since the last call.
    pub fn finish(&mut self) -> Result<Decoded> {
        self.interpreter.check_registry()?;
        let (columns, faults) = self.rows.parse();
        let first_row = |row: usize| row - usize::from(row > 0 && self.origins[row - 1] == self.origins[row]);
        // Each message's first fault is the one that stays.
        let faulty = faults.iter().rev().map(|(&(row, column), reason)| (first_row(row), (column, reason)));
        let faulty = BTreeMap::from_iter(faulty);
        let replay = self.rows.replay(columns, &faults, |row| !faulty.contains_key(&first_row(row)))?;
        let kept = Vec::from_iter((0..self.rows.len()).filter(|&row| !faulty.contains_key(&first_row(row))));
        let reject = |origin: &Origin, reason| {
            let [key, message] = origin.parts.clone().map(|part| Some(self.raw[part?].to_vec()));
            let rows_before = kept.partition_point(|&row| self.origins[row].number < origin.number);
            Reject { key, message, rows_before, ..Reject::without_message(origin.stamp, reason) }
        };
        let mut incomplete = Incomplete::new();
        let dependent = |&row: &usize| Dependent {
            reject: reject(&self.origins[kept[row]], Reason::new()),
            omitted: Vec::new(),
            has_separate_deletion: first_row(kept[row]) == kept[row],
        };
        for &(row, column) in &replay.unchanged {
            incomplete.entry(row).or_insert_with_key(dependent).omitted.push(column);
        }
        let mut rejected = take(&mut self.rejected);
        for (&row, &(column, reason)) in &faulty {
            let reason = format!("column \"{}\": {reason}", self.rows.target().relation.columns[column].name);
            rejected.push((self.origins[row].clone(), reason));
        }
        rejected.sort_by_key(|(origin, _)| origin.number);
        let found = take(&mut self.unread_fields).into_iter();
        let applied = found.filter(|(number, _)| rejected.binary_search_by_key(number, |it| it.0.number).is_err());
        let unread_fields = self.interpreter.note_unread_fields(applied.map(|(_, fields)| fields), !kept.is_empty());
        let mut rejects = Vec::from_iter(rejected.into_iter().map(|(origin, reason)| reject(&origin, reason)));
        let stamps = kept.iter().map(|&row| self.origins[row].stamp).collect();
        let expectations = take(&mut self.expectations).into_iter();
        let expectations = expectations.filter_map(|(row, it)| Some((kept.binary_search(&row).ok()?, it))).collect();
        let (awaits_new_key, repeats_deletion) = (self.awaits_new_key(), self.repeats_deletion);
        if awaits_new_key {
            self.to_repeat = self.origins.last().map(|origin| origin.stamp);
        }
        self.clear();
        self.find_row_keys(&mut rejects)?;
        Ok(Decoded {
            replay: Replay { truncates: take(&mut self.truncates), ..replay },
            stamps,
            rejects,
            incomplete,
            expectations,
            unread_fields,
            doubted: take(&mut self.doubted),
            without_default: take(&mut self.without_default),
            awaits_new_key,
            repeats_deletion,
            schemas: self.interpreter.take_used_schemas(),
        })
    }

    /// The doubts that any message could raise, each with its column.
    pub fn possible_doubts(&self) -> Vec<(Doubt, usize)> {
        self.interpreter.possible_doubts()
    }

    /// Gives each reject the key of the row that it is about, if that can be told. The decoder must be empty.
    pub fn find_row_keys(&mut self, rejects: &mut [Reject]) -> Result<()> {
        if rejects.is_empty() || self.rows.target().key().is_empty() {
            return Ok(());
        }
        let mut identified = Vec::new();
        for reject in rejects {
            if self.interpreter.identify(&mut self.rows, reject.key.as_deref(), reject.message.as_deref()) {
                identified.push(reject);
            } else {
                self.rows.truncate(identified.len());
            }
        }
        self.interpreter.check_registry()?;
        let (columns, faults) = self.rows.parse();
        let is_sound = |row| faults.range((row, 0)..(row + 1, 0)).next().is_none();
        // As a write has them, in which 0 and -0 are one key.
        let keys =
            row_keys(self.rows.replay(columns, &faults, is_sound)?.put.rows.columns(), self.rows.target().key())?;
        let sound = identified.into_iter().enumerate().filter(|&(row, _)| is_sound(row));
        sound.zip(&keys).for_each(|((_, reject), key)| reject.row_key = Some(key.data().into()));
        self.clear();
        Ok(())
    }

    fn clear(&mut self) {
        self.rows.clear();
        self.origins.clear();
        self.expectations.clear();
        self.interpreter.end_batch();
        (self.raw, self.messages, self.expanded_bytes, self.repeats_deletion) = Default::default();
    }
}

/// The digits that the exponents in these `columns` stand for, from the row `first` on.
fn expanded_bytes(rows: &Rows, columns: &[usize], first: usize) -> usize {
    columns
        .iter()
        .flat_map(|&column| (first..rows.len()).filter_map(move |row| rows.get(row, column)))
        .map(exponents)
        .sum()
}

/// The sum of the exponents in a number or an array of them, whatever their signs.
fn exponents(text: &str) -> usize {
    let exponent = |rest: &str| {
        rest.trim_start_matches(['+', '-']).split(|c: char| !c.is_ascii_digit()).next()?.parse::<u32>().ok()
    };
    memchr::memchr2_iter(b'e', b'E', text.as_bytes())
        .filter_map(|at| exponent(&text[at + 1..]))
        .map(|digits| digits as usize)
        .sum()
}
