//! The committed rows that an [isolated](crate::session::isolation) transaction has read, for its commit to check.
//!
//! Only the reads are noted, not their rows. A transaction that turns out to need the check repeats them for their digests.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::binding::{Binding, Premise};
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::write::{Digest, Seen};
use seamline_core::{Changes, Epoch, RelationId};
use seamline_sql::Claim;

use super::bulk::is_volatile;
use super::{Change, Held};
use crate::session::pin::Pin;

/// Clones share the reads.
#[derive(Clone, Default)]
pub struct ReadSet(Arc<Mutex<Reads>>);

#[derive(Default)]
struct Reads {
    exact: Vec<(Epoch, Read)>,
    /// The size of those, in bytes.
    bytes: usize,
    /// The relations that count as read whole, for lack of room, each with the first such epoch.
    whole: BTreeMap<RelationId, Epoch>,
    /// The commits that have been read.
    commits: BTreeMap<Epoch, Pin>,
    binding: Binding,
}

impl Held {
    /// Notes an isolated query, which came after so many `savepoints`. The commit checks its `binding`, as its names must still
    /// mean what it has read.
    pub fn note_query(&mut self, binding: &Binding, savepoints: usize) {
        self.has_read = true;
        let reads = self.reads.get_or_insert_default();
        match self.commands {
            0 => reads.0.lock().binding.merge(binding.clone()),
            _ => self.changes.push((savepoints, Change::Write(binding.clone()))),
        }
    }
}

impl ReadSet {
    /// Notes a read of a `commit`, unless it is of rows that only this transaction or the engine itself writes.
    pub(super) fn note(&self, commit: &Arc<dyn Snapshot>, read: &Read) {
        let Some(relation) = commit.catalog().get(read.relation).filter(|it| !it.is_staging) else { return };
        let (mut reads, mut read, epoch) = (self.0.lock(), read.clone(), commit.epoch());
        reads.binding.add(Premise::columns(read.relation, relation));
        reads.commits.entry(epoch).or_insert_with(|| Pin::new(commit.clone(), None));
        // It might have passed any row.
        read.selection.filter.take_if(|filter| is_volatile(filter));
        reads.bytes += size_of::<Read>() + seamline_control::catalog_size::of(&read);
        if reads.bytes <= Claim::max_bytes() / 4 {
            reads.exact.push((epoch, read));
        } else {
            reads.whole.entry(read.relation).or_insert(epoch);
        }
    }

    /// The same for all rows and columns of a `relation`.
    pub(super) fn note_whole(&self, commit: &Arc<dyn Snapshot>, relation: RelationId) {
        let columns = commit.catalog().get(relation).map(|it| it.visible()).unwrap_or_default();
        self.note(commit, &Read { relation, selection: Default::default(), columns });
    }

    /// Returns what forgets the reads from now on, for a statement that is to be run in another way.
    pub(super) fn undo(&self) -> impl FnOnce() + use<> {
        let (this, count) = (self.clone(), self.0.lock().exact.len());
        move || this.0.lock().exact.truncate(count)
    }

    pub(super) fn is_of_one_epoch(&self) -> bool {
        self.0.lock().commits.len() <= 1
    }

    /// The reads as the rows' owners check them, and what those take for granted.
    pub(super) async fn into_checks(self) -> (Vec<Seen>, Binding) {
        let Reads { exact, whole, commits, binding, .. } = std::mem::take(&mut *self.0.lock());
        let (mut all, mut bytes_left) = (Vec::new(), Claim::max_bytes());
        for (epoch, read) in exact {
            let digest = match commits[&epoch].snapshot() {
                Ok(commit) => digest(&*commit, &read, &mut bytes_left).await,
                Err(_) => None,
            };
            all.push(Seen { digest, read, epoch });
        }
        for (relation, epoch) in whole {
            let read = Read { relation, selection: Default::default(), columns: Vec::new() };
            all.push(Seen { read, epoch, digest: None });
        }
        (all, binding)
    }
}

/// The digest of a read's rows, if they can all be read and fit in `bytes_left`. That bounds the work of the epoch that compares them.
async fn digest(commit: &dyn Snapshot, read: &Read, bytes_left: &mut usize) -> Option<Digest> {
    let mut batches = stream::select_all(commit.read(read.clone()).await.ok()?);
    let (mut digest, mut left) = (Digest::default(), *bytes_left);
    while let Some(batch) = batches.try_next().await.ok()? {
        let rows = Changes::of(&batch, 1);
        left = left.checked_sub(rows.bytes())?;
        digest.add(&rows, read.columns.len()).ok()?;
    }
    *bytes_left = left;
    Some(digest)
}
