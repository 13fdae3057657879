//! One worker's part in following a topic. A *session* does that from the committed offsets, with one set of options. When the
//! options change or anything fails, the next session starts over from a commit that has all of the last one's batches.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, SystemTime};

use futures::future::OptionFuture;
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt};
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Command, Snapshot};
use seamline_core::source::{Source, SourceState};
use seamline_core::source_writer::Batch;
use seamline_core::unread_fields::UnreadFields;
use seamline_core::write::Write;
use seamline_core::{Epoch, Error, RelationId, Result, SqlState};
use seamline_sql::Target;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use super::brokers::{Brokers, Offsets};
use super::consumer::{Consumer, ConsumerEvent};
use super::decode::{Decoded, Decoder};
use super::format::{Digests, History, IN_KEY_CHANGE};
use super::gaps::BEHIND_GAP;
use super::history_token::{LastRead, LastReads};
use super::lag::LagMeter;
use super::message::{Mark, Message};
use super::registry::OUTAGE;
use super::reject::{Reject, RejectsTable};
use super::rejects::{Rejects, Retried};
use super::reread::Reread;
use super::settings::{Settings, partition_of};
use super::share::Share;
use super::stamps::Stamps;
use super::stamps_table::StampsTable;
use super::stop::{self, STOP};
use super::upgrade::{self, Extent};
use super::{audit, thread};
use crate::job::{Job, RETRY_AFTER, contained, offsets};
use crate::moment::Moment;

/// How often a table that is being copied is compared with its topic's ends.
const CHECK_COPY_EVERY: Duration = Duration::from_millis(100);
/// The bytes of rejects that are decoded again as one batch.
const RETRY_BATCH_BYTES: usize = 2 << 20;

/// Follows a table's topic for as long as the table has had just so many refreshes.
pub async fn run(job: Job, table: RelationId, refreshes: u32) {
    let mut obstacle = None;
    loop {
        if let Err(error) = contained(session(&job, table, refreshes, &mut obstacle)).await {
            job.report(table, Some(&error));
            sleep(RETRY_AFTER).await;
        }
    }
}

/// `obstacle` is what the last batch met: damage to the table's stored rows or stamps, or a schema registry that is down. Until one
/// gets through, a sound topic is no good news.
async fn session(job: &Job, table: RelationId, refreshes: u32, obstacle: &mut Option<Error>) -> Result<()> {
    let snapshot = job.settled().await?;
    let Some(relation) = snapshot.catalog().get(table).cloned() else { return pending().await };
    let Some(source) = relation.source.as_deref().filter(|it| it.refreshes == refreshes) else {
        return pending().await;
    };
    let (mut settings, epoch): (Settings, _) = (job.vault.open(&source.settings)?, snapshot.epoch());
    // Other columns, like other options, have the rejects decoded again.
    settings.revision ^= u64::from(relation.evolution.version);
    let schemas = known_schemas(&*snapshot, table, &settings).await?;
    let mut session = Session {
        job,
        table,
        relation: &relation,
        source,
        settings,
        schemas,
        shared_history: History::default(),
        epoch,
    };
    if session.shares_history() {
        session.shared_history = session.history_of_all(&*snapshot).await?;
    }
    let work = async {
        if relation.failure().is_some() {
            drop(snapshot);
            return pending().await;
        }
        match session.follow(snapshot, obstacle).await {
            Err(error) if error.state == STOP => {
                return session.set_state(SourceState::Stopped(stop::reason(error, source))).await;
            }
            Err(error) => job.report(table, Some(&error)),
            Ok(()) => {}
        }
        sleep(RETRY_AFTER).await;
        Ok(())
    };
    tokio::select! {
        result = work => result,
        result = session.outdated() => result.map(|()| job.report(table, None)),
    }
}

/// The schemas that ids have stood for. They outlast a refresh, which reads the same messages again.
async fn known_schemas(snapshot: &dyn Snapshot, table: RelationId, settings: &Settings) -> Result<[Digests; 2]> {
    if settings.serialization.registry().is_none() {
        return Ok(Default::default());
    }
    let reads: Vec<LastRead> =
        offsets(snapshot, table).await?.into_values().map(LastRead::try_from).collect::<Result<_>>()?;
    let current = reads.iter().filter(|read| read.registry_revision == settings.registry_revision);
    Ok(History::merged(current.map(|read| &read.events)).schemas)
}

struct Session<'a> {
    job: &'a Job,
    table: RelationId,
    relation: &'a Arc<Relation>,
    source: &'a Source,
    settings: Settings,
    schemas: [Digests; 2],
    /// That of all partitions when it began, of which it uses what is about the columns.
    shared_history: History,
    /// When the table was so.
    epoch: Epoch,
}

impl Session<'_> {
    async fn follow(&self, snapshot: Arc<dyn Snapshot>, obstacle: &mut Option<Error>) -> Result<()> {
        let (job, own, merges) = (self.job, self.ownership(), self.relation.merges_partitions());
        // The other workers' parts would otherwise pass for the table's lag.
        job.report_lag(self.table, None, None);
        let mut offsets = self.offsets(&*snapshot).await?;
        let known_ids = BTreeSet::from_iter(offsets.values().filter_map(|read| read.topic_id.clone()));
        let awaits_check = own(0) && self.source.unread_fields.as_ref().is_some_and(UnreadFields::awaits_check);
        let check = OptionFuture::from(awaits_check.then(|| self.check_upgraded(snapshot.clone(), offsets.clone())));
        offsets.retain(|&partition, _| own(partition));
        let mut rejects = self.rejects(snapshot, &offsets).await?;

        // The worker that has the first partition is the one that makes the table readable.
        let ((sender, mut events), (tell_group, committed)) = (mpsc::channel(1), channel());
        let (reports_ends, share) =
            (own(0) && !self.relation.is_ready(), Share::take(job.source_writer.largest_workers()));
        let decoder = self.decoder(&offsets)?;
        let clock_lag_ms = self.clock_lag_ms(&offsets).await?;
        let consumer = Consumer {
            own,
            merges,
            reports_ends,
            offsets: offsets.clone(),
            clock_lag_ms,
            decoder,
            share,
            events: sender,
            committed,
        };
        let settings = self.settings.clone();
        let connect = move || Brokers::new(settings).and_then(|it| if merges { it.for_merging() } else { Ok(it) });
        let reading = thread::spawn(connect, |brokers| consumer.run(brokers))?;

        let (found_ends, ends) = oneshot::channel();
        let (mut found_ends, mut topic_id, mut unacknowledged) = (Some(found_ends), None, FuturesOrdered::new());
        let (mut lag, mut has_ends) = (LagMeter::default(), false);
        lag.commit(&offsets);
        let mut audits = audit::Schedule::new(&offsets, self.relation.is_ready());
        let write = async {
            // The next session leaves out the rejects that users have deleted, and stops the table if the rest are too many.
            while !rejects.is_too_large() {
                if has_ends {
                    let (complete_at, messages) = lag.read();
                    job.report_lag(self.table, complete_at, Some(messages));
                }
                let event = tokio::select! {
                    biased;
                    Some(offsets) = unacknowledged.next() => {
                        let _ = tell_group.send(Result::inspect(offsets, |offsets| lag.commit(offsets))?);
                        continue;
                    }
                    event = events.recv() => event,
                };
                match event {
                    Some(ConsumerEvent::Found(id)) => {
                        if let Some(was) = known_ids.iter().find(|&was| id.as_ref() != Some(was)) {
                            return Err(stop::other_topic(&self.settings.topic, was, id.as_deref()));
                        } else if matches!(self.source.state, SourceState::Bound(_)) && !offsets.is_empty() {
                            // The id must be in the offsets before the table's state changes.
                            drop(job.admit(self.batch(Vec::new(), &offsets, &rejects)).await?);
                        }
                        topic_id = id;
                    }
                    Some(ConsumerEvent::Ends(ends)) => drop(found_ends.take().map(|sender| sender.send(ends))),
                    Some(ConsumerEvent::OwnEnds(at, ends)) => {
                        has_ends = !ends.is_empty();
                        if has_ends { lag.aim_at(at, ends) } else { job.withdraw_lag(self.table) }
                    }
                    // Its messages may have been sent after `ADD COLUMN` returned. The next session reads them.
                    Some(ConsumerEvent::Batch(..)) if job.source_writer.alters_columns(self.table, self.epoch) => {
                        return pending().await;
                    }
                    Some(ConsumerEvent::Batch(decoded, mut offsets)) => {
                        // The next session reads the batch again, and knows what the other workers have learnt.
                        if self.shares_history() {
                            let all = self.history_of_all(&*job.source_writer.snapshot().await?).await?;
                            if History::merged(offsets.values().map(|read| &read.events)).learn_columns(&all) {
                                return Ok(());
                            }
                        }
                        if audits.is_due(&mut offsets) {
                            Reread::run(job.settled().await?, self.target(), &self.settings, audit::run).await?;
                        }
                        offsets.values_mut().for_each(|read| read.topic_id.clone_from(&topic_id));
                        self.note_unread_fields(&decoded.unread_fields).await?;
                        let writes = rejects.writes(job, *decoded, &Retried::new()).await;
                        let admitted = async { job.admit(self.batch(writes?, &offsets, &rejects)).await }.await;
                        *obstacle = admitted.as_ref().err().filter(|error| error.is_damage()).cloned();
                        let acknowledgement = admitted?;
                        unacknowledged.push_back(async move { acknowledgement.await.map(|_| offsets) });
                    }
                    Some(ConsumerEvent::Trouble(trouble)) => {
                        job.report(self.table, trouble.as_ref().or(obstacle.as_ref()))
                    }
                    None => {
                        let outcome = reading.await;
                        *obstacle = outcome.clone().err().filter(|error| error.state == OUTAGE).or(obstacle.take());
                        return outcome;
                    }
                }
            }
            Ok(())
        };
        tokio::select! {
            result = write => result,
            Err(error) = self.make_readable(ends) => Err(error),
            Some(Err(error)) = check => Err(error),
        }
    }

    /// How far the leader's wall clock is ahead of this worker's, if a gap's age may have to be told by wall clocks.
    async fn clock_lag_ms(&self, offsets: &LastReads) -> Result<i64> {
        let now = Moment::now();
        let is_from_elsewhere = |read: &LastRead| !read.was_complete_here(now);
        let is_just_attached = offsets.is_empty() && self.source.attached.is_some();
        if !(self.settings.has_deletions() && (is_just_attached || offsets.values().any(is_from_elsewhere))) {
            return Ok(0);
        }
        // The latest commit may be from before an outage.
        drop(self.job.admit(Batch::default()).await?);
        let lag = self.job.settled().await?.time().duration_since(SystemTime::now());
        Ok(lag.map_or(0, |lag| lag.as_millis() as i64))
    }

    /// Withholds the columns in which an earlier release may have stored false values. The `offsets` are those of all partitions.
    async fn check_upgraded(&self, snapshot: Arc<dyn Snapshot>, offsets: LastReads) -> Result<()> {
        let find = async |extent| {
            let (decoder, offsets) = (self.decoder(&offsets)?, offsets.clone());
            let find = move |both: &Reread| upgrade::doubted_columns(both, decoder, &offsets, extent);
            Reread::run(snapshot.clone(), self.target(), &self.settings, find).await
        };
        self.note_unread_fields(&find(Extent::Latest).await?).await?;
        self.amend_fields(Command::EndColumnCheck(self.table, find(Extent::All).await?)).await
    }

    /// Tells whether a partition is this worker's.
    fn ownership(&self) -> Box<dyn Fn(i32) -> bool + Send + Sync> {
        let (source_writer, merges) = (self.job.source_writer.clone(), self.relation.merges_partitions());
        // Tables take two ids each, with their rejects, or three with their stamps.
        let first = u64::from(self.table.0 / if merges { 3 } else { 2 });
        Box::new(move |partition| source_writer.is_mine(first + if merges { 0 } else { partition as u64 }))
    }

    /// Those of all partitions that have been read since the last refresh.
    async fn offsets(&self, snapshot: &dyn Snapshot) -> Result<LastReads> {
        let mut reads = LastReads::new();
        for (producer, offset) in offsets(snapshot, self.table).await? {
            let mut read = LastRead::try_from(offset)?;
            if let SourceState::Bound(id) = &self.source.state {
                read.topic_id = Some(id.clone());
            }
            if read.registry_revision != self.settings.registry_revision {
                read.events.schemas = Default::default();
            }
            reads.extend(
                partition_of(&producer).filter(|_| read.refreshes == self.source.refreshes).map(|it| (it, read)),
            );
        }
        Ok(reads)
    }

    /// Whether several workers read its topic, and judge messages by what earlier ones have shown.
    fn shares_history(&self) -> bool {
        !self.relation.merges_partitions() && self.settings.has_deletions()
    }

    async fn history_of_all(&self, snapshot: &dyn Snapshot) -> Result<History> {
        Ok(History::merged(self.offsets(snapshot).await?.values().map(|read| &read.events)))
    }

    /// If a refresh comes first, the batch's writes do nothing, and its offsets are void.
    fn batch(&self, writes: Vec<Write>, offsets: &LastReads, rejects: &Rejects) -> Batch {
        let binding = Binding::default().with(Premise::refreshes(self.table, self.relation));
        let offset = |(&partition, read): (&i32, &LastRead)| {
            let read = LastRead {
                refreshes: self.source.refreshes,
                revision: self.settings.revision,
                registry_revision: self.settings.registry_revision,
                followed_through: rejects.followed_through,
                ..read.clone()
            };
            (self.table, self.settings.producer(partition), (&read).into())
        };
        let writes = writes.into_iter().map(|write| write.bound(binding.clone())).collect();
        Batch { writes, offsets: offsets.iter().map(offset).collect() }
    }

    /// Returns once the catalog has the fields that a batch leaves unread. If the table has changed, the next session reads it again.
    async fn note_unread_fields(&self, unread_fields: &UnreadFields) -> Result<()> {
        if unread_fields.is_empty() {
            return Ok(());
        }
        self.amend_fields(Command::NoteUnreadFields(self.table, unread_fields.clone())).await
    }

    /// Has a command about unread fields carried out. If the table has changed, it waits for the session to be replaced.
    async fn amend_fields(&self, command: Command) -> Result<()> {
        let premises = [Premise::columns, Premise::refreshes].map(|premise| premise(self.table, self.relation));
        match self.job.source_writer.amend(command.bound(Binding::from_iter(premises))).await {
            Err(error) if error.state == SqlState::CONFLICT => pending().await,
            noted => noted,
        }
    }

    /// A decoder for what follows these offsets.
    fn decoder(&self, offsets: &LastReads) -> Result<Decoder> {
        let mut history = History::merged(offsets.values().map(|read| &read.events));
        history.schemas.clone_from(&self.schemas);
        history.learn_columns(&self.shared_history);
        Decoder::new(self.target(), &self.settings, history, self.job.source_writer.row_sizes())
    }

    /// All columns, with the dropped ones, as the history knows them by their indices.
    fn target(&self) -> Target {
        let mut target = Target::new(self.table, self.relation.clone());
        target.columns = (0..self.relation.columns.len()).collect();
        target
    }

    async fn with_decoder<T: Send + 'static>(
        &self,
        offsets: &LastReads,
        work: impl FnOnce(&mut Decoder) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let decoder = self.decoder(offsets)?;
        thread::spawn(|| Ok(decoder), work)?.await
    }

    /// The stamps of the table's keys, if its partitions are merged.
    fn stamps(&self, snapshot: &dyn Snapshot, offsets: &LastReads) -> Result<Option<Stamps>> {
        let stamps = |id| Ok(Stamps::new(StampsTable::new(id, self.relation, snapshot.catalog())?, offsets));
        snapshot.catalog().stamps_of(self.table).map(stamps).transpose()
    }

    /// The rejects of the partitions that have these `offsets`. Those that older options have rejected are decoded again first.
    async fn rejects(&self, snapshot: Arc<dyn Snapshot>, offsets: &LastReads) -> Result<Rejects<'_>> {
        let id = self.relation.rejects_id(self.table);
        let is_keyless = snapshot.catalog().get(id).is_some_and(|rejects| rejects.key().is_empty());
        let table = RejectsTable { id, settings: &self.settings, is_keyless };
        let followed_through = offsets.values().map(|read| read.followed_through).max().unwrap_or(0);
        let mut rejects = Rejects::new(table, self.relation, self.stamps(&*snapshot, offsets)?, followed_through);
        let is_outdated = offsets.values().any(|read| read.revision != self.settings.revision);
        let mut to_retry = Vec::new();
        // An attached table keeps its rejects when its offsets are made void.
        let (is_own, is_attached) = (self.ownership(), self.source.attached.is_some());
        let is_keyed = !self.relation.key().is_empty();
        if is_outdated || is_keyed && (is_attached || !offsets.is_empty()) {
            let mut batches = rejects.table.scan(&*snapshot).await?;
            while let Some(mut batch) = batches.try_next().await?.filter(|_| !rejects.is_too_large()) {
                batch.retain(|reject| offsets.contains_key(&reject.place.0) || is_attached && is_own(reject.place.0));
                for reject in batch.extract_if(.., |it| is_outdated && rejects.may_retry(it)).collect::<Vec<_>>() {
                    rejects.remember(&reject);
                    to_retry.push((reject.rejected_at, reject.place, reject.bytes()));
                }
                // Not before a retry, whose rows may be older than the rejects that stay, and must not clear them.
                if !is_outdated {
                    batch =
                        self.with_decoder(offsets, |decoder| decoder.find_row_keys(&mut batch).map(|()| batch)).await?;
                }
                batch.iter().for_each(|reject| rejects.remember(reject));
            }
        }
        drop(snapshot);

        to_retry.sort_unstable_by(|a, b| b.cmp(a));
        while !to_retry.is_empty() && !rejects.is_too_large() {
            let (mut places, mut bytes) = (BTreeSet::new(), 0);
            while let Some((_, place, more)) = to_retry.pop_if(|_| bytes < RETRY_BATCH_BYTES) {
                places.insert(place);
                bytes += more;
            }
            let batch = rejects.table.get(&*self.job.source_writer.snapshot().await?, &places, |it| it).await?;
            let retried = Retried::from_iter(batch.iter().map(|it| (it.place, it.was_filed)));
            let decoded = self.with_decoder(offsets, move |it| decode_again(it, batch)).await?;
            self.note_unread_fields(&decoded.unread_fields).await?;
            let writes = rejects.writes(self.job, decoded, &retried).await?;
            drop(self.job.admit(self.batch(writes, &LastReads::new(), &rejects)).await?);
        }
        if rejects.is_too_large() {
            return Err(stop::too_many_rejects());
        } else if is_outdated {
            drop(self.job.admit(self.batch(Vec::new(), offsets, &rejects)).await?);
        }
        Ok(rejects)
    }

    /// Makes the table readable once a commit has all partitions up to their `ends`, and no reject is left to be decoded again.
    async fn make_readable(&self, ends: oneshot::Receiver<Offsets>) -> Result<()> {
        let Ok(ends) = ends.await else { return Ok(()) };
        loop {
            let offsets = self.offsets(&*self.job.source_writer.snapshot().await?).await?;
            let has_all = ends.iter().all(|(partition, &end)| offsets.get(partition).map_or(0, LastRead::next) >= end);
            let is_current = |read: &LastRead| {
                read.revision == self.settings.revision && read.earlier_ends.len() >= self.settings.earlier_starts.len()
            };
            if has_all && offsets.values().all(is_current) {
                return self.set_state(SourceState::Ready).await;
            }
            sleep(CHECK_COPY_EVERY).await;
        }
    }

    async fn set_state(&self, state: SourceState) -> Result<()> {
        self.alter_source(|source| {
            if let Some(reason) = state.failure() {
                tracing::warn!(table = self.table.0, "a source stops: {reason}");
                self.job.report(self.table, None);
            }
            source.state = state;
        })
        .await
    }

    /// Changes the table's source, unless this session is outdated. Returns once that is committed.
    async fn alter_source(&self, change: impl FnOnce(&mut Source)) -> Result<()> {
        let Some(old) = self.current(&*self.job.source_writer.snapshot().await?) else { return Ok(()) };
        let mut new = old.clone();
        change(&mut new);
        self.job.amend(self.table, Command::AlterSource { table: self.table, old, new, slot: None }).await
    }

    /// The table's source at a commit, unless it has other options or columns by then, or has stopped or resumed.
    fn current(&self, snapshot: &dyn Snapshot) -> Option<Box<Source>> {
        let table = snapshot.catalog().get(self.table)?;
        let now = table.source.as_deref().filter(|_| table.evolution.version == self.relation.evolution.version)?;
        let [then, standing] = [self.source, now].map(|it| (&it.settings, it.refreshes, it.state.failure()));
        (standing == then).then(|| Box::new(now.clone()))
    }

    /// Waits until the session is no longer [current](Self::current).
    async fn outdated(&self) -> Result<()> {
        let mut epoch = self.epoch;
        loop {
            self.job.source_writer.catalog_changed(epoch).await;
            let snapshot = self.job.source_writer.snapshot().await?;
            if self.current(&*snapshot).is_none() {
                return Ok(());
            }
            epoch = snapshot.epoch();
        }
    }
}

/// Those that are rejected again keep their place in the order.
fn decode_again(decoder: &mut Decoder, mut rejects: Vec<Reject>) -> Result<Decoded> {
    rejects.sort_by_key(|reject| (reject.rejected_at, reject.place));
    for &Reject { place: (partition, offset), timestamp_ms, ref key, ref message, ref reason, .. } in &rejects {
        // A reject has no headers, and comes without the other half of its change of key.
        let gap = reason.starts_with(BEHIND_GAP).then_some(offset);
        let mark =
            if reason.trim_start_matches(BEHIND_GAP).starts_with(IN_KEY_CHANGE) { Mark::NewKey } else { Mark::None };
        decoder.take(Message {
            partition,
            offset,
            timestamp_ms,
            key: key.as_deref(),
            value: message.as_deref(),
            mark,
            gap,
            ..Message::default()
        });
    }
    let (mut decoded, times) =
        (decoder.finish()?, BTreeMap::from_iter(rejects.iter().map(|it| (it.place, (it.rejected_at, it.is_old)))));
    let possible = decoded.incomplete.values_mut().map(|it| &mut it.reject);
    decoded.rejects.iter_mut().chain(possible).for_each(|it| (it.rejected_at, it.is_old) = times[&it.place]);
    Ok(decoded)
}
