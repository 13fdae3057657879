//! librdkafka, on threads of its own, as its calls block. One [reads](super::reader) and decodes, and tells the consumer group what has been
//! committed; another watches the topic.
//!
//! If a topic is deleted and made anew, librdkafka goes on in the new one from the old one's offsets, without a word. So
//! a consumer is for one topic id, and what it has read is passed on only once the brokers have named that id again.
//! Where there are no ids, the history tokens of the offsets before it are checked instead. They are always checked before a
//! partition is read, and a consumer ends when it loses a connection, behind which the broker may have been restored.
//!
//! librdkafka starts no partition while the group's coordinator owes it an answer. So a consumer starts all its partitions
//! before it tells the group anything, and leaves those that are added later to its successor.

use std::collections::BTreeSet;
use std::iter::once;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel, sync_channel};
use std::time::{Duration, Instant};

use rdkafka::Offset;
use rdkafka::error::RDKafkaErrorCode as Code;
use seamline_core::{Error, Result};
use tokio::sync::mpsc;

use super::brokers::{Brokers, Client, Offsets, Survey, TIMEOUT, connect};
use super::decode::{Decoded, Decoder};
use super::format::{Recheck, UsedSchema};
use super::history_token::{self, LastReads, Mismatch};
use super::progress::{Ends, Progress};
use super::reader::{Reader, Round};
use super::share::{self, Share};
use super::stop;
use crate::job::{DOWN, RETRY_AFTER, panicked};
use crate::moment::Moment;

/// Those that come while the brokers are asked for the id share the next question.
const UNCONFIRMED_BATCHES: usize = 4;
const WATCH_EVERY: Duration = Duration::from_secs(1);

/// What the threads have to say.
pub enum ConsumerEvent {
    /// The topic's id, if it has one. It comes before any batch.
    Found(Option<String>),
    /// Where all partitions ended at some time after the consumer was started. It comes once.
    Ends(Offsets),
    /// Where its own partitions ended at this time. It comes with each survey that finds no trouble.
    OwnEnds(Instant, Offsets),
    Batch(Box<Decoded>, LastReads),
    /// Why the topic can't be read, or that it can.
    Trouble(Option<Error>),
}

/// One worker's part in reading a topic.
pub struct Consumer {
    /// Whether a partition is this worker's.
    pub own: Box<dyn Fn(i32) -> bool + Send>,
    /// Whether it has them all, and merges them by timestamp.
    pub merges: bool,
    /// Whether it is to send [`ConsumerEvent::Ends`].
    pub reports_ends: bool,
    pub offsets: LastReads,
    /// How far the leader's wall clock is ahead of this worker's, in milliseconds.
    pub clock_lag_ms: i64,
    pub decoder: Decoder,
    pub share: Share,
    pub events: mpsc::Sender<ConsumerEvent>,
    pub committed: Receiver<LastReads>,
}

impl Consumer {
    /// Reads its partitions, behind their offsets, until nobody listens or it can't go on.
    pub fn run(self, brokers: &Brokers) -> Result<()> {
        let Self { own, merges, reports_ends, offsets, clock_lag_ms, decoder, share, events, committed } = self;
        let ((surveyed, rounds), (batches, unconfirmed)) = (channel(), sync_channel(UNCONFIRMED_BATCHES));
        let mut watcher = Watcher {
            brokers,
            own,
            events,
            id: None,
            broker: 0,
            checker: None,
            recheck: Recheck::new(),
            to_tell: offsets.clone(),
            passed_on: offsets.clone(),
            doubted: offsets.clone(),
            reached: BTreeSet::new(),
            has_ends: false,
            reports_ends,
        };
        let progress = Progress::new(brokers, decoder.table(), offsets, clock_lag_ms);
        let reader = Reader { brokers, progress, decoder, share, batches, rounds };
        std::thread::scope(|scope| {
            let watching = scope.spawn(move || watcher.run(committed, surveyed, unconfirmed));
            let reading = if merges { reader.read_merged() } else { reader.read_as_fetched() };
            watching.join().map_err(|_| panicked())?.and(reading)
        })
    }
}

struct Watcher<'a> {
    brokers: &'a Brokers,
    own: Box<dyn Fn(i32) -> bool + Send>,
    events: mpsc::Sender<ConsumerEvent>,
    /// The topic's id or its lack of one, once that is known.
    id: Option<Option<String>>,
    /// The broker that is asked for the id.
    broker: i32,
    /// The client that checks history tokens.
    checker: Option<Client>,
    recheck: Recheck,
    /// The offsets that are committed, those of the last batches passed on, and those whose tokens are yet to be checked.
    to_tell: LastReads,
    passed_on: LastReads,
    doubted: LastReads,
    /// The leaders that have answered.
    reached: BTreeSet<i32>,
    has_ends: bool,
    reports_ends: bool,
}

impl Watcher<'_> {
    fn run(
        &mut self,
        committed: Receiver<LastReads>,
        surveyed: Sender<Round>,
        unconfirmed: Receiver<(Decoded, LastReads)>,
    ) -> Result<()> {
        while !self.events.is_closed() {
            self.to_tell.extend(committed.try_iter().flatten());
            let trouble = match self.brokers.survey().and_then(|survey| Ok((self.brokers.id(survey.leader)?, survey))) {
                Ok((id, survey)) => {
                    self.confirm(id)?;
                    let (began, (round, trouble)) = (Instant::now(), self.round(survey)?);
                    match trouble.is_none().then(|| self.own_ends(&round)) {
                        Some(Ok(ends)) => self.send(ConsumerEvent::OwnEnds(began, ends)),
                        // A leader may have fallen silent with its connection open. The next round asks each.
                        Some(Err(_)) => self.reached.clear(),
                        None => {}
                    }
                    let _ = surveyed.send(round);
                    trouble
                }
                Err(error) => Some(error),
            };
            if trouble.is_none() {
                self.brokers.take_complaint();
            }
            self.send(ConsumerEvent::Trouble(trouble));
            let next = Instant::now() + WATCH_EVERY;
            while let Some(left) = next.checked_duration_since(Instant::now()) {
                match unconfirmed.recv_timeout(left) {
                    Ok(first) => {
                        let left = || self.recheck.gathers_until.saturating_duration_since(Instant::now());
                        let others = (0..UNCONFIRMED_BATCHES).map_while(|_| unconfirmed.recv_timeout(left()).ok());
                        self.pass_on(once(first).chain(others).collect())?;
                    }
                    Err(RecvTimeoutError::Timeout) => break,
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                }
            }
        }
        Ok(())
    }

    fn send(&self, event: ConsumerEvent) {
        let _ = self.events.blocking_send(event);
    }

    fn has_id(&self) -> bool {
        matches!(self.id, Some(Some(_)))
    }

    fn confirm(&mut self, id: Option<String>) -> Result<()> {
        match self.id.replace(id.clone()) {
            None => self.send(ConsumerEvent::Found(id)),
            Some(before) if before == id => {}
            Some(_) => return Err(DOWN.error(format!("topic \"{}\" has another id now", self.brokers.settings.topic))),
        }
        Ok(())
    }

    /// What the reader is to know of a survey, and why some partition can't be read.
    fn round(&mut self, Survey { mut leaders, leader, trouble }: Survey) -> Result<(Round, Option<Error>)> {
        self.broker = leader;
        let all = leaders.clone();
        leaders.retain(|&partition, _| (self.own)(partition));
        let mut due = self.doubted.extract_if(.., |partition, _| leaders.contains_key(partition)).collect();
        self.check_history_tokens(&mut due)?;
        self.doubted.extend(due);
        if self.has_id() {
            self.checker = None;
        }
        let trouble =
            trouble.or_else(|| (!self.doubted.is_empty()).then(|| self.brokers.trouble(Code::OperationTimedOut)));
        let mut round = Round {
            partitions: leaders.keys().copied().filter(|it| !self.doubted.contains_key(it)).collect(),
            to_tell: if trouble.is_none() { self.to_tell.clone() } else { LastReads::new() },
            ends: None,
        };
        let needed = if self.reports_ends && !self.has_ends { all } else { leaders };
        let trouble = trouble.or_else(|| self.brokers.reach(&needed, &mut self.reached).err());
        if trouble.is_none() && !needed.is_empty() && (!self.has_ends || self.brokers.settings.has_deletions()) {
            let at = Moment::now();
            let offsets = match self.brokers.offsets(needed.into_keys(), Offset::End) {
                Ok(offsets) => offsets,
                Err(error) => return Ok((round, Some(error))),
            };
            if !std::mem::replace(&mut self.has_ends, true) && self.reports_ends {
                self.send(ConsumerEvent::Ends(offsets.clone()));
            }
            round.ends = Some(Ends { at, offsets });
        }
        Ok((round, trouble))
    }

    fn own_ends(&self, Round { partitions, ends, .. }: &Round) -> Result<Offsets> {
        match ends {
            Some(ends) => Ok(partitions.iter().filter_map(|it| Some((*it, *ends.offsets.get(it)?))).collect()),
            None if partitions.is_empty() => Ok(Offsets::new()),
            None => self.brokers.offsets(partitions.iter().copied(), Offset::End),
        }
    }

    /// Passes batches on, once it is sure that they are of the same history as those before.
    fn pass_on(&mut self, batches: Vec<(Decoded, LastReads)>) -> Result<()> {
        self.confirm(self.brokers.id(self.broker)?)?;
        let schemas = batches.iter().flat_map(|(decoded, _)| &decoded.schemas).collect();
        self.confirm_schemas(schemas)?;
        if !self.has_id() {
            let mut before = LastReads::new();
            for (&partition, position) in batches.iter().flat_map(|(_, offsets)| offsets) {
                match self.passed_on.insert(partition, position.clone()) {
                    Some(previous) if previous.last == position.last => {}
                    previous => _ = before.entry(partition).or_insert(previous.unwrap_or_else(|| position.clone())),
                }
            }
            self.check_history_tokens(&mut before)?;
            if !before.is_empty() {
                return Err(self.brokers.trouble(Code::OperationTimedOut));
            }
        }
        batches.into_iter().for_each(|(decoded, offsets)| self.send(ConsumerEvent::Batch(decoded.into(), offsets)));
        Ok(())
    }

    /// Waits for the registry's word that the ids still stand for these schemas. Producers may reach it while this worker can't.
    fn confirm_schemas(&mut self, used: BTreeSet<&UsedSchema>) -> Result<()> {
        loop {
            match self.recheck.finds_change(&self.brokers.settings.serialization, &used) {
                Ok(false) => return Ok(()),
                Ok(true) => return Err(DOWN.error("the schema registry has given an id to another schema")),
                Err(outage) if self.events.is_closed() => return Err(outage),
                Err(outage) => self.send(ConsumerEvent::Trouble(Some(outage))),
            }
            std::thread::sleep(RETRY_AFTER);
        }
    }

    /// See [`history_token::check`]. It makes the client for that if there is none.
    fn check_history_tokens(&mut self, doubted: &mut LastReads) -> Result<()> {
        if doubted.is_empty() {
            return Ok(());
        }
        let settings = &self.brokers.settings;
        let needs_message = !self.has_id() && !settings.trusts_topic_name;
        let client = match &mut self.checker {
            Some(client) => client,
            none => none.insert(connect(settings.client(share::MIN_FETCH_BYTES))?),
        };
        let checked = history_token::check(client, settings, doubted, needs_message, TIMEOUT);
        match checked.map_err(|error| self.brokers.down(error))? {
            None => Ok(()),
            Some((partition, last, Mismatch::Differs)) => Err(stop::other_history(&settings.producer(partition), last)),
            Some((partition, last, Mismatch::Deleted)) => {
                Err(stop::unknown_history(&settings.producer(partition), last))
            }
        }
    }
}
