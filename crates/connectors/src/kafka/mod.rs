//! Tables fed by a Kafka topic.
//!
//! Partitions fall to the workers in turn, with no help from a consumer group, whose rebalances know nothing of
//! generations. Each partition is a producer in the table's offsets. The group only hears what has been committed.
//!
//! Offsets mean nothing in another topic of the same name. So before its first message a table is bound to the topic's
//! id, and it stops if it finds another. It also stops if a partition no longer has the [`history_token`] of its offset.

mod consumer;
mod decode;
mod history_token;
mod json;
mod message;
mod native;
mod omitted;
mod packed;
mod settings;
mod share;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::mpsc::channel;
use std::thread;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use seamline_core::catalog::{Kind, Relation};
use seamline_core::cluster::Snapshot;
use seamline_core::source::SourceState;
use seamline_core::{Catalog, Error, RelationId, Result};
use seamline_sql::{Target, Type};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use self::consumer::{Consumer, ConsumerEvent};
use self::decode::Decoder;
use self::settings::{Format, Settings};
use self::share::Share;
use crate::job::{DOWN, Job, RETRY_AFTER, contained, offsets, panicked};
use crate::options::{Defined, Options, invalid};
use crate::vault::Vault;

pub const CONNECTOR: &str = "kafka";

/// The stack of a thread that decodes messages, whose documents may be deeply nested.
const STACK_BYTES: usize = 32 << 20;

/// For any array, as its elements may have another type upstream than here.
const ARRAY_ADVICE: &str = "for a large array that an update leaves alone, Debezium may send null, which can't be told from \
    a real NULL and is stored; give the table upstream REPLICA IDENTITY FULL";

/// A topic that can't be read yet is no error, as it may be down, or be created later.
pub async fn define(mut table: Relation, mut options: Options, catalog: &Catalog, vault: &Vault) -> Result<Defined> {
    let mut settings = Settings::new(&table.name, &mut options)?;
    if table.columns.is_empty() {
        return Err(invalid("a topic has no schema, so the table needs its columns listed"));
    } else if settings.format != Format::Json && matches!(&table.kind, Kind::Table { key } if key.is_empty()) {
        return Err(invalid("this format updates and deletes rows, so the table needs a PRIMARY KEY"));
    } else if table.columns.iter().any(|column| column.default.is_some()) {
        return Err(invalid("a field that a message lacks is NULL, so no column can have a DEFAULT"));
    }
    let sources = catalog.iter().filter_map(|(_, relation)| relation.source.as_ref());
    share::check_room(sources.filter(|source| source.connector == CONNECTOR).count())?;
    let probe = with_consumer(settings.clone(), |consumer| Ok(consumer.probe()))?;
    let probed = probe.await.map_err(|_| panicked())?.map_err(|error| invalid(error.message))?;
    let trouble = probed.as_ref().err().cloned();
    settings.starts = probed.unwrap_or_else(|_| BTreeMap::new());
    let sealed = vault.seal(&settings, options.has_secrets())?;
    table.source = Some(options.into_source(CONNECTOR, sealed, None, vault.owner().await?));
    let notice =
        trouble.map(|error| format!("the source is down, and will be tried until it is up: {}", error.message));
    let has_array = table.columns.iter().any(|column| Type::of(column).element().is_some());
    let advice = (settings.format == Format::Debezium && has_array).then(|| ARRAY_ADVICE.into());
    Ok(Defined { relation: table, slot: None, notices: notice.into_iter().chain(advice).collect() })
}

pub async fn run(job: Job, table: RelationId) {
    let mut damage = None;
    loop {
        if let Err(error) = contained(session(&job, table, &mut damage)).await {
            job.report(table, Some(&error));
        }
        sleep(RETRY_AFTER).await;
    }
}

/// `damage` is what the last batch met in the table's stored rows. Until one gets through, a sound topic is no good news.
async fn session(job: &Job, table: RelationId, damage: &mut Option<Error>) -> Result<()> {
    let snapshot = job.settled().await?;
    let Some(relation) = snapshot.catalog().get(table).cloned() else { return Ok(()) };
    let settings: Settings = job.vault.open(&relation.source.as_ref().expect("a table with a source").settings)?;
    let (mut bound, mut found, topic) = (bound_id(&*snapshot, table), None, settings.topic.clone());
    let source_writer = job.source_writer.clone();
    // Tables take two ids each, with their rejects.
    let own = move |partition: i32| source_writer.is_mine(u64::from(table.0 / 2) + partition as u64);
    let offsets = offsets(&*snapshot, table).await?.into_iter();
    let offsets =
        offsets.filter_map(|(producer, last)| Some((producer.rsplit_once('/')?.1.parse().ok()?, last.into())));
    let offsets = offsets.filter(|&(partition, _)| own(partition)).collect();
    drop(snapshot);

    let ((sender, mut news), (committed, to_tell)) = (mpsc::channel(1), channel());
    let key = relation.key().to_vec();
    let decoder = Decoder::new(Target::new(table, relation), settings.clone(), job.source_writer.row_sizes());
    let share = Share::take(job.source_writer.largest_workers());
    let read = move |consumer: &Consumer| consumer.run(own, offsets, decoder, share, sender, to_tell);
    let reading = with_consumer(settings, read)?;

    let mut unacknowledged = FuturesOrdered::new();
    loop {
        tokio::select! {
            biased;
            Some(offsets) = unacknowledged.next() => drop(committed.send(offsets?)),
            news = news.recv() => match news {
                Some(ConsumerEvent::Found(id)) => {
                    if let Some(bound) = bound.as_ref().filter(|_| id != bound) {
                        let now = id.as_deref().unwrap_or("none");
                        let reason = format!("topic \"{topic}\" was deleted and made anew: its id was {bound}, and is {now}");
                        return job.stop(table, reason).await;
                    }
                    found = id;
                }
                Some(ConsumerEvent::Batch(mut batch, offsets, incomplete)) => {
                    if let (None, Some(id)) = (&bound, &found) {
                        job.set_state(table, SourceState::Bound(id.clone())).await?;
                        // Another worker may have come first, with another id. Then the next session will say so.
                        bound = bound_id(&*job.source_writer.snapshot().await?, table);
                        if bound != found {
                            return Ok(());
                        }
                    }
                    omitted::account_for(job, &key, &mut batch, incomplete).await?;
                    let admitted = job.admit(batch).await;
                    *damage = admitted.as_ref().err().filter(|error| error.is_damage()).cloned();
                    let acknowledgement = admitted?;
                    unacknowledged.push_back(async move { acknowledgement.await.map(|_| offsets) });
                }
                Some(ConsumerEvent::Trouble(trouble)) => job.report(table, trouble.as_ref().or(damage.as_ref())),
                Some(ConsumerEvent::Replaced(reason)) => return job.stop(table, reason).await,
                None => return reading.await.map_err(|_| panicked())?,
            },
        }
    }
}

/// Works with a new consumer on a thread of its own, as a pool would leave some tables waiting for good. The answer comes before
/// the consumer is dropped, which can take a while.
fn with_consumer<T: Send + 'static>(
    settings: Settings,
    work: impl FnOnce(&Consumer) -> Result<T> + Send + 'static,
) -> Result<oneshot::Receiver<Result<T>>> {
    let (answer, answered) = oneshot::channel();
    let run = move || match Consumer::new(settings) {
        Ok(consumer) => drop(answer.send(work(&consumer))),
        Err(error) => drop(answer.send(Err(error))),
    };
    let spawned = thread::Builder::new().name("kafka".into()).stack_size(STACK_BYTES).spawn(run);
    spawned.map(|_| answered).map_err(|error| DOWN.error(format!("can't start a thread: {error}")))
}

fn bound_id(snapshot: &dyn Snapshot, table: RelationId) -> Option<String> {
    match &snapshot.catalog().get(table)?.source.as_ref()?.state {
        SourceState::Bound(id) => Some(id.clone()),
        _ => None,
    }
}
