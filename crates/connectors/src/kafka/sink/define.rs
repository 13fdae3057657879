//! `CREATE SINK` to Kafka.
//!
//! A sink deletes the keys that its relation lacks. So it takes only a topic that is empty, or that it [may own](super::ownership).
//! It must have the same key as its *predecessor*: readers that decode keys would take a tombstone in the old spelling for the
//! deletion of the row in the new one.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::executor::block_on;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::consumer::Consumer as _;
use seamline_core::catalog::{Relation, name};
use seamline_core::source::{Secret, Sink};
use seamline_core::{Catalog, Result, SqlState};
use seamline_sql::{Field, Type};
use tokio_util::sync::CancellationToken;

use super::format::SinkFormat;
use super::ownership::{Writer, option, sinks_to};
use super::settings::{Signature, SinkSettings};
use super::topic::{Ranges, Topic};
use crate::kafka::brokers::{Complaints, TIMEOUT, connect};
use crate::kafka::define::CONNECTOR;
use crate::kafka::registry::Registry;
use crate::kafka::settings::Settings as Connection;
use crate::kafka::share::MIN_FETCH_BYTES;
use crate::kafka::thread;
use crate::options::{Options, TAKE_OVER, invalid};
use crate::ownership::cluster_tag;
use crate::vault::Vault;

/// The options that a sink shares with a table: those that are shown, and those that are not.
const SHOWN: [&str; 6] = ["brokers", "topic", "security_protocol", "sasl_mechanism", "sasl_username", "ssl_ca"];
const SECRET: [&str; 4] = ["sasl_password", "ssl_certificate", "ssl_key", "ssl_key_password"];
/// As a number of partitions or of replicas.
const BROKERS_DEFAULT: i32 = -1;
/// How many of each partition's last messages are searched for the predecessor at first, and how many of its keys are looked at.
const SAMPLE_MESSAGES: usize = 100;

/// The newest sink that has written to a topic.
struct Predecessor {
    writer: Writer,
    /// Those of some of its rows; or of an earlier sink's, if it has sent none.
    keys: Vec<Vec<u8>>,
}

/// Gives a sink its destination. It creates the topic, unless that exists.
pub async fn define(sink: &mut Relation, mut options: Options, catalog: &Catalog, vault: &Vault) -> Result<()> {
    let given = [&SHOWN.map(|name| (name, options.text(name)))[..], &SECRET.map(|name| (name, options.secret(name)))];
    let given = given.concat().into_iter().filter_map(|(name, value)| Some((name.into(), Secret(value?))));
    let connection = Connection::new(&sink.name, &mut Options::new(given.collect())?)?;
    let format = options.choice("format", &["json", "upsert-json", "avro", "upsert-avro"])?;
    let registry = format.filter(|it| it.ends_with("avro")).map(|_| Registry::new(&mut options)).transpose()?;
    options.required(Sink::PRIMARY_KEY)?;
    let takes_over = options.takes_over()?;
    options.no_more()?;
    let (has_secrets, settings, owner) = (options.has_secrets(), Secret(String::new()), vault.owner().await?);
    let cluster = cluster_tag(&owner);
    sink.sink = Some(Box::new(Sink { connector: CONNECTOR.into(), options: options.into_shown(), settings, owner }));
    let fields = Vec::from_iter(sink.columns.iter().map(|it| Field { name: it.name.clone(), ty: Type::of(it) }));
    let key = Vec::from_iter(sink.sink_columns(Sink::PRIMARY_KEY)?.into_iter().map(|place| fields[place].clone()));
    check_key(&key)?;

    let (topic, settings) = (&connection.topic, connection.clone());
    let open = move || Topic::new(settings, CancellationToken::new());
    let surveyed = thread::spawn(open, |topic| Ok((claim(topic)?, advertised_brokers(topic)?)))?;
    let (predecessor, advertised) = surveyed.await.map_err(|error| invalid(error.message))?;
    // A sink that has sent nothing yet shows only here.
    let is_ours = |broker: &str| advertised.iter().any(|it| it == broker) || brokers(sink).any(|it| it == broker);
    if let Some(other) = sinks_to(topic, catalog).find(|other| brokers(other).any(is_ours)) {
        return Err(invalid(format!("the sink \"{}\" already writes to topic \"{topic}\"; drop it first", other.name)));
    }
    let owner = predecessor.as_ref().map(|it| &it.writer);
    // A mistyped topic must not replace what an unrelated sink has left. A schema may have been renamed since.
    let is_created_again = |owner: &Writer| {
        name::split(&owner.signature.name).1 == name::split(&sink.name).1
            && owner.is_gone(&cluster, topic, catalog, vault)
    };
    if let Some(owner) = owner.filter(|it| !takes_over && !is_created_again(it)) {
        return Err(invalid(format!(
            "topic \"{topic}\" has messages of {}, whose keys this sink would delete; use another topic, or add \
             {TAKE_OVER} = 'true' to replace its rows, and stop it if it runs",
            owner.describe(&cluster)
        )));
    }

    let format = match registry {
        Some(registry) => SinkFormat::avro(&registry, topic, [&key, &fields]).await?,
        None => SinkFormat::Json,
    };
    let mut signature = Signature { created_at: chrono::Utc::now().timestamp_micros(), name: sink.name.clone() };
    if let Some(Predecessor { writer, keys }) = &predecessor {
        signature.created_at = signature.created_at.max(writer.signature.created_at.saturating_add(1));
        if keys.iter().any(|found| format.has_other_keys_than(&key, found)) {
            return Err(invalid(format!(
                "the keys in topic \"{topic}\" have other columns, another order or other types, so its readers would lose \
                 rows; keep the primary_key as it was, or use a new topic"
            )));
        }
    }
    let predecessor = predecessor.map(|it| it.writer.signature);
    let settings = SinkSettings { connection, format, signature, predecessor, takes_over, cluster };
    let settings = vault.seal(&settings, has_secrets)?;
    sink.sink.as_mut().expect("set above").settings = settings;
    Ok(())
}

/// The addresses in a sink's option `brokers`.
fn brokers(sink: &Relation) -> impl Iterator<Item = &str> {
    option(sink, "brokers").unwrap_or_default().split(',').map(str::trim).filter(|it| !it.is_empty())
}

/// The addresses that the brokers give for themselves.
fn advertised_brokers(Topic { brokers, .. }: &Topic) -> Result<Vec<String>> {
    let metadata = brokers.client.fetch_metadata(Some(&brokers.settings.topic), TIMEOUT);
    let metadata = metadata.map_err(|error| brokers.down(error))?;
    Ok(metadata.brokers().iter().map(|it| format!("{}:{}", it.host(), it.port())).collect())
}

fn check_key(key: &[Field]) -> Result<()> {
    for (index, field @ Field { name, ty }) in key.iter().enumerate() {
        if key[..index].contains(field) {
            return Err(invalid(format!("the primary_key names \"{name}\" twice")));
        } else if matches!(ty.element().unwrap_or(*ty), Type::Json | Type::Jsonb) {
            return Err(invalid(format!("\"{name}\" is JSON, and can't be in the primary_key; cast it to text")));
        }
    }
    Ok(())
}

/// Creates the topic, or checks that its first message is a sink's.
fn claim(topic: &Topic) -> Result<Option<Predecessor>> {
    let (bounds, settings) = (topic.brokers.bounds()?, &topic.brokers.settings);
    if bounds.ends.is_empty() {
        return create(settings).map(|()| None);
    }
    let all =
        Ranges::from_iter(bounds.ends.iter().map(|(partition, &end)| (*partition, bounds.starts[partition]..end)));
    let mut is_sinks = None;
    let read = topic.read(&all, |found| {
        is_sinks = Some(Writer::of(&found).is_some());
        Err(SqlState::POSTPONED.error("one message is enough"))
    });
    match is_sinks {
        None => read.map(|_| None),
        Some(true) => find_predecessor(topic, all),
        Some(false) => Err(invalid(format!(
            "topic \"{}\" has messages of another producer, whose keys this sink would delete; use an empty topic",
            settings.topic
        ))),
    }
}

/// A sink undoes whatever an older one sends, so the newest one is among the writers of the last messages.
/// It looks further back for as long as those are all tombstones, which may be for others' keys.
fn find_predecessor(topic: &Topic, all: Ranges) -> Result<Option<Predecessor>> {
    let mut count = SAMPLE_MESSAGES as u64;
    loop {
        let last = |range: &Range<u64>| range.start.max(range.end.saturating_sub(count))..range.end;
        let ranges = Ranges::from_iter(all.iter().map(|(&partition, range)| (partition, last(range))));
        let mut writers = BTreeMap::<_, Vec<_>>::new();
        topic.read(&ranges, |found| {
            let Some(writer) = Writer::of(&found) else { return Ok(()) };
            let keys = writers.entry(writer).or_default();
            if found.value.is_some() && keys.len() < SAMPLE_MESSAGES {
                keys.extend(found.key.map(Vec::from));
            }
            Ok(())
        })?;
        let keys = writers.values().rfind(|keys| !keys.is_empty()).cloned();
        if keys.is_some() || ranges == all {
            return Ok(writers.pop_last().map(|(writer, _)| Predecessor { writer, keys: keys.unwrap_or_default() }));
        }
        count = count.saturating_mul(8);
    }
}

fn create(settings: &Connection) -> Result<()> {
    let admin: AdminClient<Complaints> = connect(settings.client(MIN_FETCH_BYTES))?;
    let topic = NewTopic::new(&settings.topic, BROKERS_DEFAULT, TopicReplication::Fixed(BROKERS_DEFAULT));
    let options = AdminOptions::new().request_timeout(Some(2 * TIMEOUT)).operation_timeout(Some(TIMEOUT));
    let reason = match block_on(admin.create_topics([&topic.set("cleanup.policy", "compact")], &options)) {
        Ok(results) => results.into_iter().find_map(|result| Some(result.err()?.1.to_string())),
        Err(error) => Some(error.to_string()),
    };
    reason.map_or(Ok(()), |reason| {
        Err(invalid(format!(
            "topic \"{}\" does not exist, and could not be created ({reason}); create it, with cleanup.policy=compact",
            settings.topic
        )))
    })
}
