//! Streams and statements.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use futures::future::join_all;
use seamline_core::catalog::Column;
use seamline_core::cluster::{Cluster, Digest, StreamBatch};
use seamline_core::expr::{Expr, Selection};
use seamline_core::write::{Action, Dml, Put, Write};
use seamline_core::{Generation, RelationId, Result, SqlState, ipc};
use seamline_model::{Op, Row, batch_of, texts_of};
use tokio::time::sleep;

use super::{Session, is_refusal, random_value};
use crate::audit::ledger::{Batch, Fate, PRODUCERS, Table};
use crate::dice;
use crate::marks::Mark;

/// Whether the seed is to have blocks in pages. A page has eight rows at least, so its tables are larger.
pub static HAS_PAGES: AtomicBool = AtomicBool::new(false);

impl Session {
    /// Opens a stream, which may fence another session's, and sends from about the last acknowledged offset.
    pub(super) async fn produce(&self, index: usize) -> Result<()> {
        let (world, table) = (self.world, self.id_of(PRODUCERS[index])?);
        let opening = {
            let stream = &mut world.audit().ledger.streams[index];
            stream.openings += 1;
            stream.openings
        };
        // Read first, as the home's answer may arrive after its generation has ended.
        let generation = || world.audit().latest().expect("a commit").commit.generation;
        let began_in = generation();
        let mut producer = self.worker.produce(table, &index.to_string(), Duration::ZERO).await?;
        let opened_in = generation();
        let (contemporaries, first, last) = {
            let stream = &mut world.audit().ledger.streams[index];
            stream.newest_open = stream.newest_open.max((opening, began_in));
            let is_loaded_once = matches!(PRODUCERS[index], Table::Static | Table::Counters);
            let last = if is_loaded_once { 1 } else { stream.batches.len() + dice::within(1..10) };
            (stream.openings, (stream.acknowledged + dice::within(0..2)).clamp(1, last), last)
        };

        let takeover = producer.takeover().await?;
        tokio::spawn(async move {
            if takeover.await.is_ok() {
                let stream = &mut world.audit().ledger.streams[index];
                stream.newest_acknowledged = stream.newest_acknowledged.max(opening);
            }
        });
        // Some streams only fence the older ones.
        if opening % 4 == 0 && first < last {
            return producer.takeover().await?.await.map(drop).or_else(|error| match error.state {
                SqlState::FENCED => Ok(()),
                _ => Err(error),
            });
        }

        let mut acknowledgements = Vec::new();
        for offset in first..=last {
            let columns =
                world.audit().latest().expect("a commit").catalog.get(table).expect("a table").columns.clone();
            let (batch, fenced_until, is_new) = {
                let stream = &mut world.audit().ledger.streams[index];
                let is_new = offset > stream.batches.len();
                stream.batches.extend(is_new.then(|| random_batch(index, offset, &columns)));
                Mark::BatchRepeated.hit_if(offset <= stream.committed);
                // A newer stream fences it for the rest of that generation, and for good once its takeover is acknowledged.
                let by_opening = (stream.newest_open.0 > contemporaries).then_some(stream.newest_open.1);
                let for_good = (stream.newest_acknowledged > contemporaries).then_some(Generation(u64::MAX));
                (stream.batches[offset - 1].clone(), for_good.or(by_opening), is_new)
            };
            let (rows, deletes): (Vec<_>, _) = batch.into_iter().unzip();
            let put = Put { deletes, ..Put::new(table, self.typed(&rows, &columns)) };
            let is_reused = offset % 4 == 0 && world.audit().ledger.reuses_offsets;
            if is_reused && offset <= world.audit().ledger.streams[index].acknowledged {
                let other = producer
                    .send(
                        offset as u64,
                        StreamBatch { put: put.clone(), digest: Digest::MAX, digest_as_sent: Digest::MAX },
                    )
                    .await;
                // A home that has been replaced unawares may admit it as its next batch, but can't commit it.
                if let Ok(acknowledgement) = other {
                    acknowledgement.await?;
                    panic!("other rows under offset {offset} of producer {index} are acknowledged");
                }
            }
            // The ledger has one batch for each offset, so that will do for both halves of its digest.
            let digest = Digest::new((offset as u64) << 32 | offset as u64).expect("offsets start at 1");
            let acknowledgement =
                match producer.send(offset as u64, StreamBatch { put, digest, digest_as_sent: digest }).await {
                    Err(error) if error.state == SqlState::FENCED => {
                        Mark::StreamFenced.hit();
                        break;
                    }
                    sent => sent?,
                };
            acknowledgements.push(tokio::spawn(async move {
                let epoch = acknowledgement.await?;
                let mut audit = world.audit();
                let is_committed = offset <= audit.ledger.streams[index].committed;
                assert!(is_committed, "offset {offset} of producer {index} is acknowledged, but not committed");
                let generation = audit.at(epoch).commit.generation;
                let is_fenced = Some(generation) <= fenced_until;
                assert!(!is_fenced, "offset {offset} of producer {index} is acknowledged on a stream that was fenced");
                Mark::StreamResumed.hit_if(offset > first && generation > opened_in);
                let stream = &mut audit.ledger.streams[index];
                stream.acknowledged = stream.acknowledged.max(offset);
                stream.newest_acknowledged = stream.newest_acknowledged.max(opening);
                Ok(())
            }));
            if is_new {
                sleep(dice::millis(0..700)).await;
            }
        }
        join_all(acknowledgements).await.into_iter().try_for_each(|task| task.expect("a task of the same process"))
    }

    pub(super) async fn insert(&self) -> Result<()> {
        let table = self.id_of(Table::Heap)?;
        let index = self.world.audit().ledger.inserts.len();
        let rows = Vec::from_iter((0..2).map(|_| vec![Some(-1 - index as i64), random_value(), random_value()]));
        let put = Put::new(table, batch_of(&rows, 3));
        self.world.audit().ledger.inserts.push((rows, Fate::Open));

        let outcome = self.write(Write::Put(put)).await;
        self.settle_insert(index, outcome.map(|rows| assert_eq!(rows, 2, "the count of insert {index}")))
    }

    /// Checks the answer to one of the ledger's inserts, and passes it on.
    pub(super) fn settle_insert(&self, index: usize, outcome: Result<()>) -> Result<()> {
        let fate = &mut self.world.audit().ledger.inserts[index].1;
        match &outcome {
            Ok(()) => assert_eq!(*fate, Fate::Committed, "insert {index} is acknowledged"),
            Err(error) if is_refusal(error) => {
                assert_eq!(std::mem::replace(fate, Fate::Refused), Fate::Open, "insert {index} is refused");
            }
            Err(_) => {}
        }
        outcome
    }

    /// One row or more, of one width, with the types of a table's leading `columns`.
    pub(super) fn typed(&self, rows: &[Row], columns: &[Column]) -> RecordBatch {
        let prefix = self.world.audit().ledger.key_prefix.unwrap_or(0);
        let column = |(at, column): (usize, &Column)| -> ArrayRef {
            let values = rows.iter().map(|row| row[at]);
            match &column.data_type {
                DataType::Utf8 => texts_of(values, prefix),
                integer => cast(&Int64Array::from_iter(values), integer).expect("small integers"),
            }
        };
        ipc::batch_of(columns[..rows[0].len()].iter().enumerate().map(column).collect(), rows.len())
    }

    pub(super) async fn increment(&self) -> Result<()> {
        let table = self.id_of(Table::Counters)?;
        if !self.is_loaded(table) {
            return Ok(());
        }
        self.world.audit().ledger.increments_possible += 1;
        let row = vec![Expr::Column(0), Op::Add.of(&[1, 2]), Expr::Column(2)];
        let dml = Dml::new(table, Default::default(), Action::Update(Selection::default(), row));
        let outcome = self.write(Write::Dml(dml)).await;

        let ledger = &mut self.world.audit().ledger;
        ledger.increments_acknowledged += i64::from(outcome.is_ok());
        ledger.increments_possible -= i64::from(outcome.as_ref().is_err_and(is_refusal));
        let possible = ledger.increments_acknowledged..=ledger.increments_possible;
        assert!(possible.contains(&ledger.increments_committed), "an increment's answer is not true: {outcome:?}");
        outcome.map(drop)
    }

    pub(super) fn id_of(&self, table: Table) -> Result<RelationId> {
        let id = self.world.audit().latest().and_then(|latest| latest.id_of(table));
        id.ok_or_else(|| SqlState::UNAVAILABLE.error("the tables aren't there yet"))
    }

    pub(super) fn is_loaded(&self, table: RelationId) -> bool {
        self.world.audit().latest().is_some_and(|latest| latest.rows[&table] != Ok(Vec::new()))
    }

    pub(super) async fn write(&self, write: Write) -> Result<u64> {
        let count = |error: &_| if is_refusal(error) { Mark::StatementRefused } else { Mark::StatementInDoubt }.hit();
        self.worker.write(write).await.inspect_err(count)
    }
}

/// The first batch loads the table. Later ones insert, update and delete all over it, and above its highest key.
fn random_batch(producer: usize, offset: usize, columns: &[Column]) -> Batch {
    let growth = if HAS_PAGES.load(Ordering::Relaxed) { 5 } else { 1 };
    let (table, keys) = (PRODUCERS[producer], 16 * growth + offset as i64 / 3);
    let count = match table {
        Table::Heap => 1,
        _ if offset == 1 => growth * dice::within(4..30),
        _ => dice::pick(&[1, 3, 8]),
    };
    let row = |_| {
        let mut row = match table {
            Table::Keyed => vec![Some(dice::within(0..keys) * 2 + producer as i64), random_value(), random_value()],
            Table::Paired | Table::Static => {
                vec![random_value(), Some(dice::within(0..4)), Some(dice::within(0..keys / 2))]
            }
            Table::Heap => vec![Some(dice::within(0..keys)), random_value(), random_value()],
            Table::Counters => vec![Some(dice::within(0..8)), Some(0), Some(1)],
        };
        // A text is part of the key, and a few rows have the same.
        let text = row[0].map(|key| key / 3);
        row.extend(columns[3..].iter().map(|it| if it.data_type == DataType::Utf8 { text } else { random_value() }));
        (row, offset > 1 && table != Table::Heap && dice::chance(0.35))
    };
    (0..count).map(row).collect()
}
