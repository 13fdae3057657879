//! `CREATE SINK` to Kafka.
//!
//! A sink deletes the keys that its relation lacks. So it takes only a topic that is empty, or that a sink of its name has written.
//! It must have the same key as that *predecessor*: readers that decode keys would take a tombstone in the old spelling for the
//! deletion of the row in the new one.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::executor::block_on;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use seamline_core::catalog::Relation;
use seamline_core::catalog::name::split;
use seamline_core::source::{Secret, Sink};
use seamline_core::{Catalog, Result, SqlState};
use seamline_sql::{Field, Type};
use tokio_util::sync::CancellationToken;

use super::format::SinkFormat;
use super::settings::{Signature, SinkSettings, cluster_tag};
use super::topic::{Ranges, Topic};
use crate::kafka::brokers::{Complaints, TIMEOUT, connect};
use crate::kafka::define::CONNECTOR;
use crate::kafka::registry::Registry;
use crate::kafka::settings::Settings as Connection;
use crate::kafka::share::MIN_FETCH_BYTES;
use crate::kafka::thread;
use crate::options::{Options, invalid};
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
    signature: Signature,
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
    options.no_more()?;
    let (has_secrets, settings, owner) = (options.has_secrets(), Secret(String::new()), vault.owner().await?);
    let cluster = cluster_tag(&owner);
    sink.sink = Some(Box::new(Sink { connector: CONNECTOR.into(), options: options.into_shown(), settings, owner }));
    let fields = Vec::from_iter(sink.columns.iter().map(|it| Field { name: it.name.clone(), ty: Type::of(it) }));
    let key = Vec::from_iter(sink.sink_columns(Sink::PRIMARY_KEY)?.into_iter().map(|place| fields[place].clone()));
    check_key(&key)?;

    let topic = &connection.topic;
    if let Some((_, other)) = catalog.iter().find(|(_, other)| address(other) == address(sink)) {
        return Err(invalid(format!("the sink \"{}\" already writes to topic \"{topic}\"", other.name)));
    }
    let (name, settings, own_cluster) = (sink.name.clone(), connection.clone(), cluster.clone());
    // Its schema may have been renamed since it last wrote; unless the writer may be a live namesake, here or in another cluster.
    let is_namesake = |other: &Relation| other.sink.is_some() && split(&other.name).1 == split(&name).1;
    let has_namesake = catalog.iter().any(|(_, other)| is_namesake(other));
    let is_own = move |writer: &str, cluster: Option<&[u8]>| {
        let is_gone = !has_namesake && cluster == Some(own_cluster.as_bytes());
        writer == name || is_gone && split(writer).1 == split(&name).1
    };
    let open = move || Topic::new(settings, CancellationToken::new());
    let claimed = thread::spawn(open, move |topic| claim(topic, is_own))?;
    let predecessor = claimed.await.map_err(|error| invalid(error.message))?;

    let format = match registry {
        Some(registry) => SinkFormat::avro(&registry, topic, [&key, &fields]).await?,
        None => SinkFormat::Json,
    };
    let mut signature = Signature { created_at: chrono::Utc::now().timestamp_micros(), name: sink.name.clone() };
    if let Some(Predecessor { signature: earlier, keys }) = predecessor {
        signature.created_at = signature.created_at.max(earlier.created_at.saturating_add(1));
        if keys.iter().any(|found| format.has_other_keys_than(&key, found)) {
            return Err(invalid(format!(
                "the keys in topic \"{topic}\" have other columns, another order or other types, so its readers would lose \
                 rows; keep the primary_key as it was, or use a new topic"
            )));
        }
    }
    let settings = vault.seal(&SinkSettings { connection, format, signature, cluster }, has_secrets)?;
    sink.sink.as_mut().expect("set above").settings = settings;
    Ok(())
}

/// The options of a sink that say where its topic is.
fn address(relation: &Relation) -> Vec<&(String, String)> {
    let options = relation.sink.iter().flat_map(|sink| &sink.options);
    options.filter(|(name, _)| name == "brokers" || name == "topic").collect()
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

/// Creates the topic, or checks that its first message is of a sink that `is_own`, by its name and its cluster's tag.
fn claim(topic: &Topic, is_own: impl Fn(&str, Option<&[u8]>) -> bool) -> Result<Option<Predecessor>> {
    let (bounds, settings) = (topic.brokers.bounds()?, &topic.brokers.settings);
    if bounds.ends.is_empty() {
        return create(settings).map(|()| None);
    }
    let all =
        Ranges::from_iter(bounds.ends.iter().map(|(partition, &end)| (*partition, bounds.starts[partition]..end)));
    let mut first = None;
    let read = topic.read(&all, |found| {
        first = Some(found.signature.and_then(Signature::parse).map(|it| (is_own(&it.name, found.cluster), it)));
        Err(SqlState::POSTPONED.error("one message is enough"))
    });
    match first {
        None => read.map(|_| None),
        Some(Some((true, _))) => find_predecessor(topic, all),
        Some(writer) => Err(invalid(format!(
            "topic \"{}\" has messages of {}, whose keys this sink would delete",
            settings.topic,
            writer.map_or("another producer".into(), |(_, writer)| format!("a sink named \"{}\"", writer.name))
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
            let Some(signature) = found.signature.and_then(Signature::parse) else { return Ok(()) };
            let keys = writers.entry(signature).or_default();
            if found.value.is_some() && keys.len() < SAMPLE_MESSAGES {
                keys.extend(found.key.map(Vec::from));
            }
            Ok(())
        })?;
        let keys = writers.values().rfind(|keys| !keys.is_empty()).cloned();
        if keys.is_some() || ranges == all {
            return Ok(writers
                .pop_last()
                .map(|(signature, _)| Predecessor { signature, keys: keys.unwrap_or_default() }));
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
