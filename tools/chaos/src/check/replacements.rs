//! The replaced view: always readable, always one whole version, and never back to one that it has left.

use std::collections::{BTreeMap, BTreeSet};

use super::{HighWater, Index, Promise, Report, Snapshot, difference};
use crate::history::{Call, Event, Goal, Outcome, Statement};
use crate::model::{Relation, Row, Shape, Tables};

pub struct Replacements<'a> {
    versions: BTreeMap<i64, (Shape, &'a Call)>,
    /// The versions that a client was told are in place.
    in_place: HighWater,
    /// The versions read so far, and the last of them.
    seen: BTreeSet<i64>,
    last: Option<i64>,
}

impl<'a> Replacements<'a> {
    /// Also judges the reads that failed.
    pub fn new(index: &Index<'a>, report: &mut Report) -> Self {
        for read in index.reads.iter().filter(|read| read.failed_on == Some(Relation::Replaced)) {
            if matches!(read.call.outcome.code(), Some("42P01" | "55000")) {
                report.observe(Promise::ReplacedWithoutGap, false, || format!("it was missing in {}", read.call));
            }
        }
        let (mut versions, mut in_place) = (BTreeMap::new(), Vec::new());
        for &(statement, call) in &index.writes {
            if let Statement::Replace { version, shape, background, .. } = *statement {
                versions.insert(version, (shape, call));
                in_place.extend((!background).then_some((call.acknowledged(), version)));
            }
        }
        // One in the background may give way to the next. But the last is due once all backfills have ended.
        if let Some((&version, (_, call))) =
            versions.last_key_value().filter(|(_, (_, call))| call.outcome == Outcome::Ok)
        {
            in_place.extend(index.events.iter().filter_map(|event| match *event {
                Event::Awaited { goal: Goal::Backfills, from, to, reached: true, .. } if call.ended < from => {
                    Some((to, version))
                }
                _ => None,
            }));
        }
        Self { versions, in_place: in_place.into_iter().collect(), seen: BTreeSet::new(), last: None }
    }

    /// Takes the reads in the order of their epochs.
    pub fn judge(&mut self, snapshot: &Snapshot, tables: &Tables, mut rows: Vec<Row>, report: &mut Report) {
        let tags: BTreeSet<_> = rows.iter_mut().map(|row| row.pop().flatten()).collect();
        let recompute = |shape: Shape| shape.recompute(tables, &|_| shape).unwrap_or_default();
        let fault = match Vec::from_iter(tags)[..] {
            // No row says which version it is, so any may do that could be in place.
            [] => {
                let mut possible = self.versions.keys().filter(|version| self.objection(snapshot, **version).is_none());
                (!possible.any(|version| recompute(self.versions[version].0).is_empty())).then(|| "no rows".into())
            }
            [Some(version)] if self.versions.contains_key(&version) => {
                let (shape, call) = self.versions[&version];
                let fault = self.objection(snapshot, version).or_else(|| difference(rows, recompute(shape)));
                self.seen.insert(version);
                self.last = Some(version);
                fault.map(|fault| format!("version {version}, {shape:?} {call}: {fault}"))
            }
            ref tags => Some(format!("rows of the versions {tags:?}")),
        };
        report.observe(Promise::ReplacedWithoutGap, fault.is_none(), || format!("{snapshot} has {fault:?}"));
    }

    /// Why a read can't show a version.
    fn objection(&self, snapshot: &Snapshot, version: i64) -> Option<String> {
        let call = self.versions[&version].1;
        let in_place = self.in_place.before(snapshot.read.call.began).map(|(_, version)| version);
        let newest = in_place.max(self.seen.last().copied());
        if call.outcome.is_refusal() || call.began > snapshot.read.pinned {
            Some("it was refused, or not yet sent".into())
        } else if self.seen.contains(&version) && self.last != Some(version) {
            Some(format!("it had given way to {:?}", self.last))
        } else {
            // One whose outcome is unknown may take effect at any later time.
            (call.outcome == Outcome::Ok && newest > Some(version)).then(|| format!("{newest:?} was in place"))
        }
    }
}
