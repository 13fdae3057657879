//! A sink's topic, as a consumer sees it. Every call blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use rdkafka::consumer::Consumer as _;
use rdkafka::error::KafkaError;
use rdkafka::message::{BorrowedMessage, Headers};
use rdkafka::{Message, Offset};
use seamline_core::{Result, SqlState};
use tokio_util::sync::CancellationToken;

use super::checkpoint::{Checkpoint, Digests, digest};
use crate::job::DOWN;
use crate::kafka::brokers::{Bounds, Brokers, Offsets, connect};
use crate::kafka::message::{Mark, WRITER_HEADERS};
use crate::kafka::native::{header_of, is_marker, mark_of};
use crate::kafka::packed::{Packed, Unpacked};
use crate::kafka::settings::Settings;
use crate::kafka::share;

const POLL_TIMEOUT: Duration = Duration::from_millis(20);
/// How long to wait for more, once all that was asked for has come. Not every broker tells truly where a partition ends.
const SETTLE_AFTER: Duration = Duration::from_millis(300);
const READ_TIMEOUT: Duration = Duration::from_secs(15);

/// Offsets, by partition.
pub type Ranges = BTreeMap<i32, Range<u64>>;

/// A message that has been read back.
pub struct Found<'a> {
    pub partition: i32,
    pub offset: u64,
    pub timestamp_ms: Option<i64>,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    /// Its [`SINK_HEADER`](crate::kafka::message::SINK_HEADER).
    pub signature: Option<&'a [u8]>,
    /// Its [`CLUSTER_HEADER`](crate::kafka::message::CLUSTER_HEADER).
    pub cluster: Option<&'a [u8]>,
    /// Whether a header shows that Debezium wrote it.
    pub is_marked: bool,
}

/// How a read has ended.
pub struct Reached {
    /// The offsets behind those that were read.
    pub offsets: Offsets,
    /// Those of the messages just before these offsets, where they were read.
    pub digests: Digests,
    /// Whether there was a message at each offset. If not, some were deleted or lost.
    pub is_whole: bool,
}

pub struct Topic {
    pub brokers: Brokers,
    /// The partitions that seemed to end too early when last asked: the offsets that each lacked, and whether those were looked for.
    short: BTreeMap<i32, (Range<u64>, bool)>,
    stopped: CancellationToken,
    /// Whether it is others' topic. They may never pause, so a read doesn't wait for that; and it passes over messages that are too large.
    pub is_foreign: bool,
}

/// Fails if the sink's job has ended.
pub fn check_wanted(stopped: &CancellationToken) -> Result<()> {
    if stopped.is_cancelled() { Err(SqlState::UNAVAILABLE.error("the sink has been stopped")) } else { Ok(()) }
}

impl Topic {
    pub fn new(settings: Settings, stopped: CancellationToken) -> Result<Self> {
        let mut config = settings.client(share::fetch_bytes());
        // An open transaction of another's would hide the sink's own messages. A jump of the offsets is noticed.
        config.set("isolation.level", "read_uncommitted").set("auto.offset.reset", "earliest");
        Ok(Self {
            brokers: Brokers { client: connect(config)?, settings },
            short: BTreeMap::new(),
            stopped,
            is_foreign: false,
        })
    }

    /// Its id, if it has one, and its partitions' bounds.
    pub fn survey(&self) -> Result<(Option<String>, Bounds)> {
        // Even an idle client has events, which would pile up.
        drop(self.brokers.client.poll(Duration::ZERO));
        let bounds = self.brokers.bounds()?;
        if bounds.ends.is_empty() {
            let topic = &self.brokers.settings.topic;
            return Err(DOWN.error(format!("topic \"{topic}\" does not exist; create it, with cleanup.policy=compact")));
        }
        Ok((self.brokers.id(self.brokers.survey()?.leader)?, bounds))
    }

    /// Whether a partition is found to have lost messages that were `accounted` for.
    ///
    /// One that `ends` too early may only have a broker that counts badly. The offset of the next message that is sent will tell.
    /// If none has been since the last call, the last one is looked for, once.
    pub fn has_lost(&mut self, accounted: &Offsets, ends: &Offsets) -> Result<bool> {
        let (before, mut lasts) = (std::mem::take(&mut self.short), Ranges::new());
        for (&partition, &end) in ends {
            let lacking = end..accounted.get(&partition).copied().unwrap_or(0);
            let was_sought = before.get(&partition).filter(|it| it.0 == lacking).map(|it| it.1);
            if was_sought == Some(false) {
                lasts.insert(partition, lacking.end - 1..lacking.end);
            }
            self.short.extend((!lacking.is_empty()).then_some((partition, (lacking, was_sought.is_some()))));
        }
        Ok(!self.read(&lasts, |_| Ok(()))?.is_whole)
    }

    /// Whether the last message that a `checkpoint` accounts for is still there, in each partition that `starts` before it.
    pub fn has_last_messages_of(&self, checkpoint: &Checkpoint, starts: &Offsets) -> Result<bool> {
        let (mut sought, offsets) = (checkpoint.digests.clone(), &checkpoint.offsets);
        sought.retain(|partition, _| starts.get(partition).is_some_and(|start| *start < offsets[partition]));
        let lasts = sought.keys().map(|partition| (*partition, offsets[partition] - 1..offsets[partition])).collect();
        self.read(&lasts, |Found { partition, offset, key, value, .. }| {
            if offset + 1 == offsets[&partition] && sought.get(&partition) == Some(&digest(key, value)) {
                sought.remove(&partition);
            }
            Ok(())
        })?;
        Ok(sought.is_empty())
    }

    /// Visits the messages in these ranges, and perhaps some behind them, in each partition's order.
    pub fn read(&self, ranges: &Ranges, mut visit: impl FnMut(Found) -> Result<()>) -> Result<Reached> {
        let mut reached = Reached {
            offsets: ranges.iter().map(|(&at, it)| (at, it.start)).collect(),
            digests: Digests::new(),
            is_whole: true,
        };
        let unread = ranges.iter().filter(|(_, range)| !range.is_empty());
        let starts = Vec::from_iter(unread.map(|(&at, range)| (at, Offset::Offset(range.start as i64))));
        if starts.is_empty() {
            return Ok(reached);
        }
        let (client, mut open) = (&self.brokers.client, BTreeSet::from_iter(starts.iter().map(|it| it.0)));
        client.assign(&self.brokers.list(starts)).map_err(|error| self.brokers.down(error))?;
        let (mut heard_at, mut complaint) = (Instant::now(), None);
        let mut poll_all = || loop {
            check_wanted(&self.stopped)?;
            match client.poll(POLL_TIMEOUT) {
                Some(Ok(message)) => {
                    let partition = message.partition();
                    let was_due = reached.offsets[&partition] < ranges[&partition].end;
                    if !is_marker(&message) {
                        reached.take(&message, self.is_foreign, &mut visit)?;
                    }
                    if was_due || !self.is_foreign {
                        heard_at = Instant::now();
                        continue;
                    }
                }
                Some(Err(KafkaError::PartitionEOF(partition))) => _ = open.remove(&partition),
                Some(Err(error)) => complaint = Some(self.brokers.down(error)),
                None => {}
            }
            let has_all = |partition: &i32| reached.offsets[partition] >= ranges[partition].end;
            if open.is_empty() && ranges.keys().all(has_all)
                || open.iter().all(has_all) && heard_at.elapsed() > SETTLE_AFTER
            {
                return Ok(());
            } else if heard_at.elapsed() > READ_TIMEOUT {
                let reason = complaint.take().map_or("the brokers don't answer".into(), |error| error.message);
                return Err(DOWN.error(format!("the topic can't be read back: {reason}")));
            }
        };
        let polled = poll_all();
        client.unassign().map_err(|error| self.brokers.down(error)).and(polled)?;
        for (partition, offset) in &mut reached.offsets {
            if *offset < ranges[partition].end {
                (*offset, reached.is_whole) = (ranges[partition].end, false);
                reached.digests.remove(partition);
            }
        }
        Ok(reached)
    }
}

impl<'a> Found<'a> {
    fn new(message: &'a impl Message, [signature, cluster]: [Option<&'a [u8]>; 2], mark: Mark) -> Self {
        Self {
            partition: message.partition(),
            offset: message.offset() as u64,
            timestamp_ms: message.timestamp().to_millis(),
            key: message.key(),
            value: message.payload(),
            signature,
            cluster,
            is_marked: mark != Mark::None,
        }
    }
}

impl Reached {
    fn take(
        &mut self,
        message: &BorrowedMessage,
        skips_large: bool,
        visit: &mut impl FnMut(Found) -> Result<()>,
    ) -> Result<()> {
        let partition = message.partition();
        let Some(mut packed) = Packed::behind(message) else {
            let headers = WRITER_HEADERS.map(|name| header_of(message, name));
            return visit(self.pass(Found::new(message, headers, mark_of(message))));
        };
        let unreadable = |reason| DOWN.error(format!("partition {partition} can't be read back: {reason}"));
        while let Some(next) = packed.next(self.offsets[&partition]).map_err(|error| unreadable(error.to_string()))? {
            match next {
                Unpacked::Message(message) => {
                    let all = || message.headers().into_iter().flat_map(Headers::iter);
                    let headers =
                        WRITER_HEADERS.map(|name| all().find(|it| it.key.as_bytes() == name.to_bytes())?.value);
                    visit(self.pass(Found::new(&message, headers, Mark::from_headers(message.headers()))))?
                }
                Unpacked::TooLarge { .. } if skips_large => {}
                Unpacked::TooLarge { .. } => return Err(unreadable("a message is too large".into())),
            }
        }
        Ok(())
    }

    fn pass<'a>(&mut self, found: Found<'a>) -> Found<'a> {
        self.is_whole &= self.offsets.insert(found.partition, found.offset + 1) == Some(found.offset);
        self.digests.insert(found.partition, digest(found.key, found.value));
        found
    }
}
