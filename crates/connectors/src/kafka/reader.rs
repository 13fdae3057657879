//! A consumer's reading thread: it takes messages from librdkafka, cuts them into batches, and tells the group of commits.

use std::collections::BTreeSet;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError};
use std::time::{Duration, Instant};

use rdkafka::consumer::{CommitMode, Consumer as _};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::{Message as _, Offset};
use seamline_core::Result;

use super::brokers::Brokers;
use super::decode::{Decoded, Decoder};
use super::feed::{Feed, Fetched, Halt, Polled};
use super::history_token::LastReads;
use super::merge::Merge;
use super::message::{Mark, Message};
use super::native::mark_of;
use super::progress::{Ends, Progress};
use super::share::Share;

const BATCH_TIME: Duration = Duration::from_millis(50);

/// What the watching thread tells the reading one after each survey.
#[derive(Default)]
pub struct Round {
    /// The consumer's own partitions that may be read.
    pub partitions: Vec<i32>,
    /// The committed offsets, for the group, if no partition is held back.
    pub to_tell: LastReads,
    /// The first round in which all partitions can be read has these. So do later ones, if the format has deletions.
    pub ends: Option<Ends>,
}

pub struct Reader<'a> {
    pub brokers: &'a Brokers,
    pub progress: Progress<'a>,
    pub decoder: Decoder,
    pub share: Share,
    pub batches: SyncSender<(Decoded, LastReads)>,
    pub rounds: Receiver<Round>,
}

impl Reader<'_> {
    /// Takes the messages of different partitions in whatever order they come.
    pub fn read_as_fetched(self) -> Result<()> {
        self.read(Round::default(), None)
    }

    /// Takes them by their timestamps. That needs all partitions from the start.
    pub fn read_merged(self) -> Result<()> {
        let Some(round) = self.rounds.iter().find(|round| round.ends.is_some()) else { return Ok(()) };
        let merge = Merge::new(self.brokers, round.partitions.len(), &self.progress);
        self.read(round, Some(merge))
    }

    fn read(mut self, mut round: Round, mut merge: Option<Merge>) -> Result<()> {
        let (brokers, mut assigned, mut has_told) = (self.brokers, BTreeSet::new(), false);
        let mut feed = Feed::new(brokers, self.progress.leader_epochs());
        loop {
            let is_closed = has_told || merge.is_some() && !assigned.is_empty();
            let new = Vec::from_iter(round.partitions.into_iter().filter(|&partition| assigned.insert(partition)));
            if !new.is_empty() {
                if is_closed {
                    return Ok(());
                }
                new.iter().try_for_each(|&partition| self.progress.start(partition, round.ends.as_ref()))?;
                let starts = new.into_iter().map(|it| (it, Offset::Offset(self.progress.next(it) as i64)));
                brokers.client.incremental_assign(&brokers.list(starts)).map_err(|error| brokers.down(error))?;
            }
            if !round.to_tell.is_empty() {
                has_told = true;
                let offsets = round.to_tell.iter().map(|(&it, read)| (it, Offset::Offset(read.next() as i64)));
                // The group is only for those who watch it, so if this fails, the next round will do.
                let _ = brokers.client.commit(&brokers.list(offsets), CommitMode::Async);
            }
            if let Some(ends) = round.ends.filter(|_| brokers.settings.has_deletions()) {
                self.progress.aim_at(ends);
            }

            let filled = self.fill(&mut feed, merge.as_mut());
            if brokers.has_lost_broker() {
                return Ok(());
            } else if let Err(Halt::Kafka(KafkaError::MessageConsumption(Code::AutoOffsetReset))) = filled {
                assigned.iter().try_for_each(|&partition| self.progress.check_range(partition))?;
            }
            let mut moved = self.progress.take_moved();
            let epochs = &merge.as_ref().map_or(&feed, |merge| &merge.feed).leader_epochs;
            for (partition, read) in &mut moved {
                (read.events, read.leader_epoch) = (self.decoder.history().clone(), epochs.get(partition).copied());
            }
            if !moved.is_empty() {
                let _ = self.batches.send((self.decoder.finish()?, moved));
            }
            // After an error, librdkafka may go on behind messages that it never delivered.
            filled.map_err(|halt| match halt {
                Halt::Kafka(error) => brokers.down(error),
                Halt::Other(error) => error,
            })?;
            round = match self.rounds.try_recv() {
                Err(TryRecvError::Disconnected) => return Ok(()),
                round => self.rounds.try_iter().last().or(round.ok()).unwrap_or_default(),
            };
        }
    }

    /// Gives the decoder a batch of messages: from the `merge` if there is one, and else from the `feed`.
    fn fill(&mut self, feed: &mut Feed, mut merge: Option<&mut Merge>) -> Result<(), Halt> {
        let (deadline, batch_bytes) = (Instant::now() + BATCH_TIME, self.share.batch_bytes());
        loop {
            // To end there would cost a lookup of the deleted row.
            let (deadline, batch_bytes) = match self.decoder.awaits_new_key() {
                true => (deadline + BATCH_TIME, 2 * batch_bytes),
                false => (deadline, batch_bytes),
            };
            let left = deadline.checked_duration_since(Instant::now());
            let Some(left) = left.filter(|_| self.decoder.bytes() < batch_bytes) else { break };
            let polled = match &mut merge {
                Some(merge) => merge.next(&mut self.progress)?.map(Polled::Message),
                None => feed.poll(left.max(Duration::from_millis(1)), |partition| self.progress.next(partition))?,
            };
            match polled {
                Some(Polled::Message(fetched)) => self.take(&fetched)?,
                Some(Polled::End(partition)) => self.progress.reach_end(partition)?,
                None => {}
            }
        }
        Ok(())
    }

    fn take(&mut self, fetched: &Fetched) -> Result<()> {
        let message = match *fetched {
            Fetched::Whole(ref message) => Message { mark: mark_of(message), ..Message::of(message) },
            Fetched::Unpacked(ref message) => {
                Message { mark: Mark::from_headers(message.headers()), ..Message::of(message) }
            }
            Fetched::Marker { partition, offset } => return self.progress.pass_marker(partition, offset),
            Fetched::TooLarge { partition, offset, bytes } => {
                let reason = self.share.reason_to_reject(bytes)?;
                return self
                    .progress
                    .take(partition, offset, None, None)
                    .map(|()| self.decoder.pass_over(partition, offset, reason));
            }
        };
        let Message { partition, offset, digest, timestamp_ms, .. } = message;
        self.progress.take(partition, offset, Some(digest), timestamp_ms)?;
        if self.progress.is_wanted(partition, offset, timestamp_ms) {
            let (gap, is_backlog) = (self.progress.gap_before(partition), self.progress.is_in_backlog(partition));
            self.decoder.take(Message { gap, is_backlog, ..message });
        }
        Ok(())
    }
}
