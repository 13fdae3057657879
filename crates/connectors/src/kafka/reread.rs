//! Reads a topic once more, beside its table's committed rows, to compare the two. Both take a thread of their own.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::Result;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::Selection;
use seamline_core::write::RowSizes;
use seamline_sql::Target;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::decode::{Decoded, Decoder};
use super::format::History;
use super::message::{Mark, Message};
use super::settings::Settings;
use super::sink::topic::{Found, Ranges, Reached, Topic};
use super::thread;

/// The bytes of messages that are decoded at once.
const BATCH_BYTES: usize = 1 << 20;

/// A topic, and its table at one commit. Every call blocks.
pub struct Reread {
    pub topic: Topic,
    pub target: Target,
    snapshot: Arc<dyn Snapshot>,
    runtime: Handle,
}

impl Reread {
    /// Runs a comparison, whose reads fail once this future is dropped.
    pub async fn run<T: Send + 'static>(
        snapshot: Arc<dyn Snapshot>,
        target: Target,
        settings: &Settings,
        compare: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (runtime, stopped, settings) = (Handle::current(), CancellationToken::new(), settings.clone());
        let _stop = stopped.clone().drop_guard();
        let open = move || {
            let mut topic = Topic::new(settings, stopped)?;
            topic.is_foreign = true;
            Ok(Self { topic, target, snapshot, runtime })
        };
        thread::spawn(open, |both| compare(both))?.await
    }

    pub fn decoder(&self) -> Result<Decoder> {
        Decoder::new(self.target.clone(), &self.topic.brokers.settings, History::default(), RowSizes::default())
    }

    /// Decodes those of the messages in these ranges, and of a few behind them, that are wanted.
    pub fn messages(
        &self,
        decoder: &mut Decoder,
        ranges: &Ranges,
        is_wanted: impl Fn(&Found) -> bool,
        mut visit: impl FnMut(Decoded) -> Result<()>,
    ) -> Result<Reached> {
        let reached =
            self.topic.read(ranges, |found @ Found { partition, offset, timestamp_ms, key, value, .. }| {
                if is_wanted(&found) {
                    let mark = if found.is_marked { Mark::Debezium } else { Mark::None };
                    decoder.take(Message { partition, offset, timestamp_ms, key, value, mark, ..Message::default() });
                }
                if decoder.bytes() < BATCH_BYTES { Ok(()) } else { visit(decoder.finish()?) }
            })?;
        visit(decoder.finish()?).map(|()| reached)
    }

    /// Visits these columns of the table's rows.
    pub fn rows(&self, columns: &[usize], mut visit: impl FnMut(RecordBatch) -> Result<()>) -> Result<()> {
        let read = Read { relation: self.target.table, selection: Selection::default(), columns: columns.to_vec() };
        self.runtime.block_on(async {
            let mut batches = stream::iter(self.snapshot.read_unchecked(read).await?).flatten();
            while let Some(rows) = batches.try_next().await? {
                visit(rows)?;
            }
            Ok(())
        })
    }
}
