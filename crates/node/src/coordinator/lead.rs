//! The shell around a [`Leader`]: links and the log make its events, and carry out its actions.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::OptionFuture;
use seamline_control::message::{FromLeader, Probe, Progress, Suspicion, ToLeader};
use seamline_control::{Action, Event, Leader, LinkId, Now, Proposal, Reads, Settings};
use seamline_core::{Catalog, Commit, Extent, Generation, ObjectName, Position, Result, Timeline, epochs_to_skip};
use seamline_dataflow::{PhysicalPlanner, replan};
use seamline_store::Catalogs;
use seamline_store::log::Entry;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Coordinator;
use super::catalog::LatestCatalog;
use super::clocks::{self, Clocks};
use super::collect::{Collector, Published};
use super::inputs::Inputs;
use super::lookups::Lookups;
use super::phases::PhaseClock;
use super::scrub::Scrubber;
use crate::admission::Examiner;
use crate::network::{Connection, Encoded, Link, Purpose, Sender};
use crate::{Environment, SUCCESSION_POLL};

const RESERVE_EVERY: Duration = Duration::from_secs(1);
const SYMPTOMS_EVERY: Duration = Duration::from_millis(500);
const LOG_MEMBERS_EVERY: Duration = Duration::from_secs(5);
/// The pause after the bucket has refused a catalog, or a copy of an entry.
const RETRY_AFTER: Duration = Duration::from_millis(200);
const QUEUED_EVENTS: usize = 1024;

/// An event; an arrival comes with the means to answer it.
type Input = (Event, Option<Sender>);

enum Record {
    Generation(Generation),
    Commit(Box<Proposal>),
}

/// What the tasks of one term have in common.
#[derive(Clone)]
struct Term {
    lookups: Lookups,
    clocks: Clocks,
    catalog: LatestCatalog,
    phases: PhaseClock,
}

impl Coordinator {
    /// Leads from `entry`, which it has just written, until another coordinator has written to the log.
    pub(super) async fn lead(&self, entry: Entry, catalogs: Catalogs) {
        let catalog = Catalog::clone(&catalogs.last());
        let settings = Settings { partitions: entry.partition_count, ..self.settings.clone() };
        let leader = Leader::new(self.introduction(), settings, entry.generation, entry.commit.clone(), catalog);
        let (timeline, now) = (entry.timeline, (self.environment.clock)());
        let skipped = entry.commit.as_ref().map(|last| epochs_to_skip(last.barrier_at, now));
        let leader = leader.skipping(skipped.unwrap_or(entry.cluster.epochs_to_skip()));
        let measure_outage = || (self.environment.machine_uptime)()?.since(entry.commit.as_ref()?.machine_uptime?);
        let leader = leader.after_outage(measure_outage().unwrap_or_default());
        let (events, inputs) = mpsc::channel(self.environment.hooks.slots(QUEUED_EVENTS));
        let (to_record, records) = mpsc::channel(1);
        let (reads, published) = (watch::Sender::new(Reads::default()), watch::Sender::new(None));
        let collector =
            Collector { claim: entry.clone(), bucket: self.bucket.clone(), environment: self.environment.clone() };
        let collecting = AbortOnDropHandle::new(tokio::spawn(collector.run(published.subscribe(), reads.subscribe())));
        let term = Term {
            lookups: Lookups::new(self.bucket.clone()),
            clocks: Clocks::default(),
            catalog: LatestCatalog::default(),
            phases: PhaseClock::default(),
        };
        entry.commit.iter().for_each(|last| term.catalog.set(&last.catalog, catalogs.last()));
        let scrubber = Scrubber { bucket: self.bucket.clone(), is_catalog_lost: self.is_catalog_lost.clone() };
        let _scrubbing = AbortOnDropHandle::new(tokio::spawn(scrubber.run(published.subscribe())));
        tokio::select! {
            biased;
            () = self.record(entry, catalogs, records, &term, &events, &published) => {}
            () = self.environment.succession(&self.me, SUCCESSION_POLL) => {}
            never = self.decide(leader, inputs, to_record, &reads, &term) => match never {},
            never = self.keep_reserve(&events, published.subscribe()) => match never {},
            never = self.report_symptoms(&events) => match never {},
            never = self.watch_log_members() => match never {},
            never = self.trim_mirror(timeline) => match never {},
            never = self.environment.log.keep_compact() => match never {},
            never = self.keep_pulse(timeline) => match never {},
            never = self.welcome(timeline, &term, &events) => match never {},
            never = collecting => match never.expect("the collector doesn't panic") {},
        }
    }

    async fn decide(
        &self,
        mut leader: Leader,
        inputs: mpsc::Receiver<Input>,
        to_record: mpsc::Sender<Record>,
        reads: &watch::Sender<Reads>,
        Term { clocks, phases, .. }: &Term,
    ) -> Infallible {
        let (start, mut inputs, mut debt) = (Instant::now(), Inputs::new(inputs), Duration::ZERO);
        let mut links: BTreeMap<LinkId, Sender> = BTreeMap::new();
        loop {
            let (event, sender) = inputs.next(start + leader.deadline()).await.unwrap_or((Event::Tick, None));
            let own_wall = (self.environment.clock)();
            let now = Now { elapsed: start.elapsed(), wall: clocks.agreed(own_wall), own_wall };
            match &event {
                Event::Arrived(link, _) => links.extend(sender.map(|sender| (*link, sender))),
                Event::Lost(link) | Event::Silent(link) => drop(links.remove(link)),
                Event::Tick => _ = reads.send_replace(leader.reads(now)),
                _ => {}
            }
            phases.hearing(&event);
            leader.note_unread_inputs(inputs.are_waiting());
            for action in self.environment.hooks.step(&mut leader, (now, event), &mut debt).await {
                let record = |record| assert!(to_record.try_send(record).is_ok(), "one write to the log at a time");
                match action {
                    Action::Send(_, FromLeader::Leading) if !inputs.take_has_caught_up() => {}
                    Action::Send(to, mut message) => {
                        phases.sending(&to, &mut message);
                        if let FromLeader::Status(_, status) = &mut message
                            && let Some(me) =
                                status.nodes.iter_mut().find(|node| node.is_leader && node.error.is_none())
                        {
                            me.error = self.log_warning.lock().clone();
                        }
                        if let FromLeader::Start(terms) = &message {
                            let names: Vec<_> = terms.workers.iter().map(|(name, _)| name.as_str()).collect();
                            let (generation, epoch) = (terms.generation, terms.epoch());
                            tracing::info!("generation {generation} starts from epoch {epoch}: {}", names.join(", "));
                        }
                        let message = Encoded::new(&message).expect("a leader's messages are small");
                        to.iter().filter_map(|link| links.get(link)).for_each(|to| to.post_encoded(message.clone()));
                    }
                    Action::Close(link) => links.get(&link).into_iter().for_each(Sender::break_off),
                    Action::Alarm(message) => tracing::error!("{message}"),
                    Action::Warn(message) => tracing::warn!("{message}"),
                    Action::FreeReserve => self.bucket.free_reserve(),
                    Action::Raise(generation) => record(Record::Generation(generation)),
                    Action::Publish(proposal) => record(Record::Commit(Box::new(proposal))),
                }
            }
        }
    }

    /// Appends to the log, until that loses, or the store lacks what a commit rests on.
    async fn record(
        &self,
        mut entry: Entry,
        mut catalogs: Catalogs,
        mut records: mpsc::Receiver<Record>,
        term: &Term,
        events: &mpsc::Sender<Input>,
        published: &watch::Sender<Option<Arc<Published>>>,
    ) {
        let (mut last_generation, mut planner) = (Generation(0), PhysicalPlanner::default());
        let (claim, stored) = (entry.number, catalogs.last());
        let mut replanning = replan(&stored, self.bind).await;
        replanning.extend(entry.commit.iter().flat_map(|last| stored.date_grants(last.epoch)));
        drop(stored);
        let _ = events.send((Event::Replanned(replanning), None)).await;
        while let Some(record) = records.recv().await {
            let is_takeover = entry.number == claim;
            let began = Instant::now();
            // Nothing names the documents until the entry is copied, so they are stored during the looks.
            let proposal = if let Record::Commit(proposal) = &record { Some(&**proposal) } else { None };
            let looking = async {
                self.may_record(&entry, is_takeover, proposal, &term.lookups).await.then(Instant::now).ok_or(())
            };
            let storing = async {
                let Some(proposal) = proposal else { return Ok(Default::default()) };
                let outdated = entry.commit.as_ref().filter(|last| proposal.trailing.lacks(last));
                Ok(futures::join!(
                    OptionFuture::from(outdated.map(|last| self.store_record(last, proposal))),
                    self.store_catalog(&mut catalogs, &mut planner, proposal, &entry)
                ))
            };
            let Ok((looked_up_at, (last_record, catalog))) = futures::try_join!(looking, storing) else { return };
            let last = entry.clone();
            entry.number += 1;
            let mut commit = None;
            match record {
                Record::Generation(generation) => entry.generation = generation,
                Record::Commit(mut proposal) => {
                    if let Some((last, record)) = entry.commit.as_ref().zip(last_record) {
                        proposal.trailing.add(last, record);
                    }
                    let lineage = entry.commit.take().map(|last| last.lineage).unwrap_or_default();
                    let lineage = lineage.then(Position { timeline: entry.timeline, epoch: proposal.epoch });
                    let (completed, _) = commit.insert(proposal.complete(catalog, lineage));
                    completed.machine_uptime = (self.environment.machine_uptime)();
                    entry.commit = Some(completed.clone());
                }
            }
            let completed_at = Instant::now();
            if !self.copy_to_store(&last, &entry, is_takeover).await {
                return;
            }
            let copied_at = Instant::now();
            if !self.environment.log.append(&entry).await {
                return;
            }
            let event = commit.map_or(Event::Raised, |(commit, holdings)| {
                self.bucket.rely_on(Position { timeline: entry.timeline, epoch: commit.epoch });
                if std::mem::replace(&mut last_generation, commit.generation) != commit.generation {
                    tracing::info!("generation {} has committed", commit.generation);
                }
                let steps = [
                    ("lookups", looked_up_at),
                    ("catalog", completed_at),
                    ("mirror", copied_at),
                    ("log", Instant::now()),
                ];
                term.phases.published(began, &steps);
                term.catalog.set(&commit.catalog, catalogs.last());
                published.send_replace(Some(Arc::new((commit.clone(), holdings))));
                Event::Published(commit)
            });
            let _ = events.send((event, None)).await;
        }
    }

    /// Whether an entry may follow the `last`, and its store has all the objects that the entry's `proposal` rests on.
    async fn may_record(
        &self,
        last: &Entry,
        is_takeover: bool,
        proposal: Option<&Proposal>,
        lookups: &Lookups,
    ) -> bool {
        let Some(proposal) = proposal else { return self.may_follow(last, &[], is_takeover).await };
        let (unsought, not_found) =
            lookups.unconfirmed((proposal.generation, proposal.epoch), proposal.stored().collect());
        let (may_follow, not_found) = futures::join!(self.may_follow(last, &unsought, is_takeover), not_found);
        may_follow && (not_found.is_empty() || self.is_in_store(last, &not_found).await)
    }

    /// Copies the `entry` that follows `last` to the store. Returns whether it may then be appended: since the first look, the
    /// log may have been rebuilt elsewhere, or a leader of another log may have come.
    async fn copy_to_store(&self, last: &Entry, entry: &Entry, is_takeover: bool) -> bool {
        let attempt = async || -> Result<bool> {
            if !is_takeover {
                self.mirror.copy_under_any_name(entry).await?;
                return Ok(self.may_follow(last, &[], false).await);
            }
            self.mirror.announce_takeover(entry).await?;
            let (is_confirmed, has_last) =
                futures::join!(self.mirror.confirm_takeover(Some(last), entry), self.may_follow(last, &[], true));
            Ok(is_confirmed? && has_last)
        };
        loop {
            match attempt().await {
                Ok(may_append) => return may_append,
                Err(error) => tracing::warn!("entry {} can't commit yet: {error}", entry.number),
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// Whether its store has the log's `last` entry and these `objects`, and no other coordinator has announced that it writes the next.
    async fn may_follow(&self, last: &Entry, objects: &[ObjectName], is_takeover: bool) -> bool {
        let is_deposed = async { !is_takeover && self.mirror.is_taken_over(last.number + 1).await };
        futures::join!(self.is_in_store(last, objects), is_deposed) == (true, false)
    }

    /// Whether its own store has the log's `last` entry, and the `objects` that the workers have stored since.
    ///
    /// If not, it must step down. In the next term all nodes prove their stores anew, and do that work again.
    async fn is_in_store(&self, last: &Entry, objects: &[ObjectName]) -> bool {
        let Some(missing) = self.mirror.lacks(last, objects).await else { return true };
        tracing::error!("the store lacks {missing}");
        self.has_missed_objects.store(true, Ordering::Relaxed);
        false
    }

    async fn store_catalog(
        &self,
        catalogs: &mut Catalogs,
        planner: &mut PhysicalPlanner,
        proposal: &Proposal,
        last: &Entry,
    ) -> Vec<Extent> {
        let is_lost = self.is_catalog_lost.swap(false, Ordering::Relaxed);
        let outdated = (is_lost || catalogs.is_migrated()).then(|| catalogs.last());
        if is_lost {
            *catalogs = Catalogs::default();
        }
        let Some(catalog) = proposal.new_catalog.as_ref().or(outdated.as_deref()) else {
            return last.commit.as_ref().expect("the first commit has a new catalog").catalog.clone();
        };
        let Proposal { generation, epoch, .. } = *proposal;
        let name = ObjectName::new(generation, ObjectName::COORDINATOR, epoch.0);
        let catalog = planner.complete(catalog, &*self.compiler).await;
        loop {
            match catalogs.write(&self.bucket, name, &catalog).await {
                Ok(layers) => return layers,
                Err(error) => tracing::warn!("epoch {epoch} can't commit yet: {error}"),
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// Copies the record of the `last` commit to the bucket, for a `proposal` at which views have begun to trail.
    async fn store_record(&self, last: &Commit, proposal: &Proposal) -> Extent {
        let Proposal { generation, epoch, .. } = *proposal;
        let name = ObjectName::new(generation, ObjectName::RECORDER, epoch.0);
        loop {
            match self.bucket.put_document(name, last).await {
                Ok(record) => return record,
                Err(error) => tracing::warn!("epoch {epoch} can't commit yet: {error}"),
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn keep_reserve(
        &self,
        events: &mpsc::Sender<Input>,
        mut published: watch::Receiver<Option<Arc<Published>>>,
    ) -> Infallible {
        let mut has_committed = false;
        while let Some(has_reserve) = self.bucket.keep_reserve(has_committed) {
            let _ = events.send((Event::Reserve(has_reserve), None)).await;
            has_committed = timeout(RESERVE_EVERY, published.changed()).await.is_ok();
        }
        std::future::pending().await
    }

    async fn report_symptoms(&self, events: &mpsc::Sender<Input>) -> Infallible {
        loop {
            sleep(SYMPTOMS_EVERY).await;
            let of_log = self.environment.log.symptom().map(|it| Suspicion { probe: Probe::Log, why: it.why });
            let of_store = self.bucket.symptom().map(|it| Suspicion { probe: Probe::object(it.bytes), why: it.why });
            let _ = events.send((Event::Symptom(of_log.or(of_store)), None)).await;
        }
    }

    async fn watch_log_members(&self) -> Infallible {
        loop {
            let warning = self.environment.log.warning().await;
            let last = std::mem::replace(&mut *self.log_warning.lock(), warning.clone());
            if let (Some(warning), None) = (warning, last) {
                tracing::warn!("{warning}");
            }
            sleep(LOG_MEMBERS_EVERY).await;
        }
    }

    async fn welcome(&self, timeline: Timeline, term: &Term, events: &mpsc::Sender<Input>) -> Infallible {
        // Otherwise a worker that is given up wrongly costs all the time that its successors take to fill their caches.
        let is_failover_cheap = self.settings.second_homes || !self.bucket.is_remote();
        let wants_object = self.has_missed_objects.load(Ordering::Relaxed);
        let examiner = Examiner { mirror: self.mirror.clone(), bucket: self.bucket.clone(), timeline, wants_object };
        let (mut followers, mut id) = (JoinSet::new(), LinkId(0));
        loop {
            let connection = self.environment.accept().await;
            id.0 += 1;
            followers.spawn(hear(
                self.environment.clone(),
                examiner.clone(),
                term.clone(),
                is_failover_cheap,
                connection,
                id,
                events.clone(),
            ));
            while followers.try_join_next().is_some() {}
        }
    }
}

/// Turns one follower's connection into events.
async fn hear(
    environment: Environment,
    examiner: Examiner,
    Term { lookups, clocks, catalog, .. }: Term,
    is_failover_cheap: bool,
    connection: Box<dyn Connection>,
    id: LinkId,
    events: mpsc::Sender<Input>,
) -> Option<()> {
    let (purpose, mut link) = environment.greet(connection).await?;
    let introduction = match purpose {
        Purpose::Follow(of, introduction) if of == examiner.timeline => introduction,
        Purpose::Catalog(layers) => return link.sender.send(&catalog.encoded(&layers)?).await.ok(),
        _ => return None,
    };
    let mut asked_at = Instant::now();
    link.swap_large_messages().await.ok()?;
    loop {
        match examiner.examine(introduction.addresses.peer.incarnation, &mut link).await {
            Ok(Ok(time)) => break clocks.hear(id, asked_at, time),
            Ok(Err(why)) => events.send((Event::Refused(id, introduction.clone(), why), None)).await.ok()?,
            Err(_) => return events.send((Event::Lost(id), None)).await.ok(),
        }
    }
    let Link { sender, mut receiver } = link;
    let name = introduction.name.clone();
    if is_failover_cheap {
        sender.give_up_sooner();
    }
    events.send((Event::Arrived(id, introduction), Some(sender.clone()))).await.ok()?;
    // One question is out at a time, so that each answer is known to follow it.
    let mut has_answered = true;
    loop {
        let message = tokio::select! {
            biased;
            () = sleep_until(asked_at + clocks::ASK_EVERY), if has_answered => {
                (asked_at, has_answered) = (Instant::now(), false);
                sender.post(&FromLeader::AskTime);
                continue;
            }
            message = receiver.recv() => if let Ok(message) = message { message } else { break },
        };
        if let ToLeader::Time(time) = message {
            clocks.hear(id, asked_at, time);
            has_answered = true;
            continue;
        } else if let ToLeader::Progress(generation, Progress::Failed(reason)) = &message {
            tracing::warn!("{name} can't go on with generation {generation}: {reason}");
        } else if let ToLeader::Progress(generation, Progress::Uploaded(epoch, upload, _)) = &message {
            lookups.begin((*generation, *epoch), upload);
        }
        events.send((Event::Heard(id, message), None)).await.ok()?;
    }
    clocks.forget(id);
    tracing::info!("{name} is gone{}", if sender.fell_silent() { ": it has fallen silent" } else { "" });
    events.send((if sender.fell_silent() { Event::Silent(id) } else { Event::Lost(id) }, None)).await.ok()
}
