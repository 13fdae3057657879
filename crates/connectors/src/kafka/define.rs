//! `CREATE TABLE`, `ALTER TABLE ... SET` and `REFRESH TABLE`, for a table that follows a topic.

use std::mem::discriminant;

use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::{Noun, Relation};
use seamline_core::cluster::Command;
use seamline_core::source::{Secret, Source, SourceState};
use seamline_core::unread_fields::PARTIAL_COLUMNS;
use seamline_core::{Catalog, RelationId, Result, SqlState};
use seamline_sql::Type;

use super::brokers::{Bounds, Brokers};
use super::format::{Declarations, Format};
use super::settings::Settings;
use super::{share, start, stop, thread};
use crate::options::{Altered, Defined, Options, invalid};
use crate::vault::Vault;

pub const CONNECTOR: &str = "kafka";

/// For any array, as its elements may have another type upstream than here.
const ARRAY_ADVICE: &str = "for a large array that an update leaves alone, Debezium may send null, so a message with a \
    null array will be rejected; give the table upstream REPLICA IDENTITY FULL, and this one replica_identity = 'full'";

/// The options that decide what the table's offsets mean, and which worker has each.
const FIXED: [&str; 2] = ["topic", "key_partitioning"];
/// How the names of the options begin that have no bearing on how a message is decoded.
const NOT_OF_DECODING: [&str; 9] = [
    "brokers",
    "group_id",
    "security_protocol",
    "sasl_",
    "ssl_",
    "schema_registry_",
    "history",
    "topic_identity",
    "on_error",
];

/// A topic that can't be read yet is no error, as it may be down, or be created later.
pub async fn define(table: Relation, options: Options, catalog: &Catalog, vault: &Vault) -> Result<Defined> {
    with_source(table, false, options, catalog, vault).await
}

async fn with_source(
    mut table: Relation,
    has_rows: bool,
    mut options: Options,
    catalog: &Catalog,
    vault: &Vault,
) -> Result<Defined> {
    let mut settings = Settings::new(&table.name, &mut options)?;
    let has_secrets = options.has_secrets();
    let mut source = options.into_source(CONNECTOR, vault.seal(&settings, has_secrets)?, None, vault.owner().await?);
    check(&Relation { source: Some(source.clone()), ..table.clone() }, &settings)?;
    let sources = catalog.iter().filter_map(|(_, relation)| relation.source.as_ref());
    share::check_room(sources.filter(|source| source.connector == CONNECTOR).count())?;

    let (bounds, mut notices) = (probe(&settings).await?, Vec::new());
    settings.start = start::resolve(source.option("start_at"), &settings).await?;
    if !bounds.as_ref().is_ok_and(|bounds| bounds.starts == bounds.ends) {
        source.state = SourceState::Copying;
    }
    let down = |reason: &str| format!("the source is down, and will be tried until it is up: {reason}");
    match bounds {
        Ok(bounds) if bounds.starts.is_empty() => notices.push(down("its topic does not exist")),
        Ok(bounds) if settings.is_partial && has_rows => settings.accept_loss(bounds.starts, bounds.ends),
        Ok(bounds) => settings.starts = bounds.starts,
        Err(error) => notices.push(down(&error.message)),
    }
    if !table.key().is_empty() && !settings.is_partial {
        check_untrimmed(&settings, "add the option history = 'partial'")?;
    }
    source.settings = vault.seal(&settings, has_secrets)?;
    let has_array = table.columns.iter().any(|column| Type::of(column).element().is_some());
    if settings.format == Format::Debezium && has_array && source.option("replica_identity").is_none() {
        notices.push(ARRAY_ADVICE.into());
    }
    table.source = Some(source);
    Ok(Defined { relation: table, slot: None, notices })
}

/// Has a table that exists follow a topic. It stays readable, with its views, while it catches up.
pub async fn attach(id: RelationId, options: Options, catalog: &Catalog, vault: &Vault) -> Result<Altered> {
    let table = catalog.get(id).expect("bound in this catalog");
    if table.noun() != Noun::Table {
        return Err(SqlState::WRONG_KIND.error(format!("\"{}\" is not a table", table.name)));
    }
    let Defined { relation, notices, .. } = with_source(Relation::clone(table), true, options, catalog, vault).await?;
    let source = Box::new(Source { state: SourceState::Ready, ..*relation.source.expect("just defined") });
    let command = Command::AttachSource(id, source).bound(Binding::from_iter([Premise::columns(id, table)]));
    Ok(Altered { command, notices })
}

/// Changes a table's options. One that has stopped goes on, and stops again if the cause remains.
pub async fn alter(
    id: RelationId,
    changes: Vec<(String, Option<Secret>)>,
    catalog: &Catalog,
    vault: &Vault,
) -> Result<Altered> {
    let table = catalog.get(id).expect("bound in this catalog");
    let old = table.source.clone().expect("a table with a source");
    // A table whose key is lost can be given all its secrets again.
    let before = match vault.open::<Settings>(&old.settings) {
        Err(_) if Options::replaces_all_secrets(&old, &changes) => None,
        opened => Some(opened?),
    };
    let sets_history = changes.iter().any(|(name, _)| name == "history");
    let sets_registry = changes.iter().any(|(name, _)| name == "schema_registry");
    let sets_start = changes.iter().any(|(name, _)| name == "start_at");
    // A message may lack an array that is among the partial columns.
    let is_array =
        |name: &str| table.position(name.trim()).is_some_and(|at| Type::of(&table.columns[at]).element().is_some());
    let sets_decoding = changes.iter().any(|(name, value)| match &**name {
        PARTIAL_COLUMNS => {
            value.as_ref().map(|it| &*it.0).or(old.option(name)).unwrap_or_default().split(',').any(is_array)
        }
        _ => !NOT_OF_DECODING.iter().any(|it| name.starts_with(it)),
    });

    let mut options =
        Options::changed(&old, before.iter().flat_map(Settings::secrets), changes, |name| FIXED.contains(&name))?;
    let mut settings = Settings::new(&table.name, &mut options)?;
    let (has_secrets, accepts_loss) = (options.has_secrets(), sets_history && settings.is_partial);
    let mut new = Box::new(Source { options: options.into_shown(), ..*old.clone() });
    let altered = Relation { source: Some(new.clone()), ..Relation::clone(table) };
    check(&altered, &settings)?;
    let before = before.unwrap_or_else(|| settings.clone());
    settings.revision = if sets_decoding { rand::random() } else { before.revision };
    settings.registry_revision = if sets_registry { rand::random() } else { before.registry_revision };
    (settings.starts, settings.loss_accepted_at_ms) = (before.starts, before.loss_accepted_at_ms);
    (settings.start, settings.loss_accepted_until) = (before.start, before.loss_accepted_until);
    settings.earlier_starts.clone_from(&before.earlier_starts);

    let (bounds, mut notices) = (probe(&settings).await?, Vec::new());
    let accepted = accepts_loss.then(|| known(bounds.clone())).transpose()?;
    let changes_format = settings.format != before.format
        || discriminant(&settings.serialization) != discriminant(&before.serialization);
    let start_of = |source: &Source| source.option("start_at").unwrap_or("earliest").trim().to_lowercase();
    if start_of(&new) != start_of(&old) || sets_start && (table.is_stopped() || changes_format) {
        let earlier = settings.start.take();
        read_again(&mut new, &mut settings, bounds, "its start has changed").await?;
        if old.attached.is_some() && table.key().is_empty() && !stop::has_lost_its_place(&old) {
            // It keeps its rows, and so needs its offsets to tell which messages it has.
            (new.refreshes, settings.earlier_starts) = (old.refreshes, [before.earlier_starts, vec![earlier]].concat());
        }
        if !settings.is_partial {
            check_untrimmed(&settings, "also set history = 'partial'")?;
        }
    } else if changes_format {
        check_not_attached(&old)?;
        read_again(&mut new, &mut settings, bounds, "its format has changed").await?;
        if !accepts_loss {
            check_untrimmed(&settings, "also set history = 'partial'; another format has the topic read again")?;
        }
    } else if new.option("truncated_at").is_some_and(|at| Some(at) != old.option("truncated_at")) {
        read_again(&mut new, &mut settings, bounds, "it was truncated upstream").await?;
        if !accepts_loss {
            check_untrimmed(
                &settings,
                "also set history = 'partial'; none is missed that is older than the truncation",
            )?;
        }
    } else {
        if let Err(error) = bounds {
            notices.push(format!("the source is down with these options: {}", error.message));
        }
        if (sets_decoding || table.is_stopped()) && !table.is_in_first_copy() {
            new.state = SourceState::Recopying { reason: "its options have changed".into(), has_copy: true };
        }
        if sets_decoding
            && !table.key().is_empty()
            && catalog.get(table.rejects_id(id)).is_some_and(|rejects| rejects.key().is_empty())
        {
            notices.push("rejects from before the upgrade are not decoded again: run REFRESH TABLE".into());
        }
    }
    // A table that begins anew has lost no tombstone yet.
    if let Some(bounds) = accepted.filter(|_| old.attached.is_some() || new.refreshes == old.refreshes) {
        settings.accept_loss(bounds.starts, bounds.ends);
    }
    new.settings = vault.seal(&settings, has_secrets)?;
    Ok(Altered { command: Command::AlterSource { table: id, old, new, slot: None }, notices })
}

/// The command that empties a table, and has it read whichever topic has its topic's name now.
pub async fn refresh(id: RelationId, table: &Relation, vault: &Vault) -> Result<Command> {
    let old = table.source.clone().expect("a table with a source");
    let (mut settings, mut new): (Settings, _) = (vault.open(&old.settings)?, old.clone());
    check_not_attached(&old)?;
    let bounds = probe(&settings).await?;
    read_again(&mut new, &mut settings, bounds, "REFRESH TABLE asked for it").await?;
    if !settings.is_partial {
        check_untrimmed(&settings, "first run ALTER TABLE ... SET (history = 'partial')")?;
    }
    new.settings = vault.seal(&settings, settings.secrets().next().is_some())?;
    Ok(Command::AlterSource { table: id, old, new, slot: None })
}

async fn read_again(source: &mut Source, settings: &mut Settings, bounds: Result<Bounds>, reason: &str) -> Result<()> {
    settings.starts = known(bounds)?.starts;
    (settings.loss_accepted_until, settings.loss_accepted_at_ms) = Default::default();
    source.refreshes += 1;
    settings.earlier_starts.clear();
    source.state = SourceState::Recopying { reason: reason.into(), has_copy: true };
    start::resolve(source.option("start_at"), settings).await.map(|start| settings.start = start)
}

fn check_not_attached(source: &Source) -> Result<()> {
    let reason =
        format!("the table would lose the rows that it had before its topic was attached. {}", stop::START_ANEW);
    if source.attached.is_some() { Err(SqlState::NOT_SUPPORTED.error(reason)) } else { Ok(()) }
}

/// Fails unless a table and the options of its source fit each other.
fn check(table: &Relation, settings: &Settings) -> Result<()> {
    if table.columns.is_empty() {
        return Err(invalid("a topic has no schema, so the table needs its columns listed"));
    } else if settings.format != Format::Plain && table.key().is_empty() {
        return Err(invalid("this format updates and deletes rows, so the table needs a PRIMARY KEY"));
    } else if table.columns.iter().any(|column| column.default.is_some()) {
        return Err(invalid("a field that a message lacks is NULL, so no column can have a DEFAULT"));
    } else if settings.format != Format::Debezium && table.source.iter().any(|it| it.option("truncated_at").is_some()) {
        return Err(invalid("the option \"truncated_at\" needs one of Debezium's formats; remove it"));
    }
    Declarations::check(table)
}

fn check_untrimmed(settings: &Settings, remedy: &str) -> Result<()> {
    let Some((&partition, start)) = settings.starts.iter().find(|(_, start)| **start > 0) else { return Ok(()) };
    Err(invalid(format!(
        "the messages of {} before offset {start} have been deleted, so the table may lack rows. To accept that, {remedy}",
        settings.producer(partition)
    )))
}

/// The partitions' bounds, for a change that can't be made without them.
fn known(bounds: Result<Bounds>) -> Result<Bounds> {
    let bounds = bounds.map_err(|error| invalid(format!("the topic can't be read: {}", error.message)))?;
    if bounds.starts.is_empty() { Err(invalid("the topic does not exist")) } else { Ok(bounds) }
}

/// Fails if librdkafka refuses the settings. The inner result is the brokers' answer.
async fn probe(settings: &Settings) -> Result<Result<Bounds>> {
    let settings = settings.clone();
    let probed = thread::spawn(move || Brokers::new(settings), |brokers| Ok(brokers.bounds()))?;
    probed.await.map_err(|error| invalid(error.message))
}
