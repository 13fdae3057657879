//! `CREATE SINK` to Iceberg. It creates the table, unless that exists, and changes nothing in one that does.

use std::time::Duration;

use arrow::array::AsArray;
use seamline_core::catalog::Relation;
use seamline_core::source::{Secret, Sink};
use seamline_core::{Catalog, Result, SqlState};
use seamline_lakehouse::Warehouse;
use seamline_lakehouse::iceberg::Login;
use seamline_lakehouse::iceberg::write::{Layout, Table};
use seamline_sql::{Interval, Type};

use super::ownership::{Owner, sinks};
use super::settings::{CONNECTOR, Endpoint, Settings, columns, types};
use crate::options::{Options, TAKE_OVER, invalid, missing};
use crate::vault::Vault;

const DEFAULT_COMMIT_INTERVAL: Duration = Duration::from_secs(60);
/// The cluster retains the changes of a whole interval.
const MAX_COMMIT_INTERVAL: Duration = Duration::from_secs(3600);
const DEFAULT_KEEP_SNAPSHOTS: usize = 100;
/// Each commit carries the table's metadata, which has about a kilobyte for each snapshot.
const MAX_KEEP_SNAPSHOTS: usize = 10_000;

pub async fn define(
    sink: &mut Relation,
    mut options: Options,
    catalog: &Catalog,
    vault: &Vault,
    external: &dyn Warehouse,
) -> Result<()> {
    let address = options.hidden("catalog").ok_or_else(|| missing("catalog"))?;
    let address = external.catalog(&address)?;
    options.show("catalog", &address);
    let endpoint = Endpoint { address, warehouse: options.text("warehouse"), login: login(&mut options)? };
    let (name, location) = (options.required("table")?, options.text("location"));
    options.text(Sink::PRIMARY_KEY);
    let commit_interval = options.text("commit_interval").map_or(Ok(DEFAULT_COMMIT_INTERVAL), |it| interval(&it))?;
    let keep_snapshots = options.text("keep_snapshots").map_or(Ok(DEFAULT_KEEP_SNAPSHOTS), |it| count(&it))?;
    let takes_over = options.takes_over()?;
    options.no_more()?;
    let (has_secrets, settings, owner) = (options.has_secrets(), Secret(String::new()), vault.owner().await?);
    sink.sink = Some(Box::new(Sink { connector: CONNECTOR.into(), options: options.into_shown(), settings, owner }));
    sink.sink_columns(Sink::PRIMARY_KEY)?;
    let layout = Layout::new(&columns(sink, &types(sink, catalog))?, None)?;
    location.iter().try_for_each(|location| external.check(location.strip_prefix("file://").unwrap_or(location)))?;

    let own = Owner::new(&format!("{:032x}", rand::random::<u128>()), sink);
    let rest = endpoint.connect(external).await?;
    let table = match Table::load(&rest, &name).await {
        Err(error) if error.state == SqlState::MISSING => {
            Table::create(&rest, &name, &layout.schema, location.as_deref(), own.properties()).await?
        }
        loaded => loaded?,
    };
    let owner = Owner::of(&table);
    // One that has yet to claim the table shows only here.
    if let Some((other, _)) = sinks(catalog, vault).find(|(_, it)| it.table_uuid == table.table_uuid) {
        return Err(invalid(format!(
            "the sink \"{}\" already writes to the table \"{name}\"; drop it first",
            other.name
        )));
    } else if !takes_over && !owner.as_ref().is_some_and(|owner| own.succeeds(owner, catalog, vault)) {
        return Err(invalid(format!(
            "{}; use another table, or add {TAKE_OVER} = 'true' to replace its rows and columns",
            own.describe(&table)
        )));
    }
    table.check(external)?;
    let (table_uuid, predecessor) = (table.table_uuid, owner.map(|it| it.id));
    let settings =
        Settings { endpoint, table: name, table_uuid, id: own.id, predecessor, commit_interval, keep_snapshots };
    sink.sink.as_mut().expect("set above").settings = vault.seal(&settings, has_secrets)?;
    Ok(())
}

fn login(options: &mut Options) -> Result<Login> {
    match (options.secret("token"), options.secret("credential"), options.text("scope")) {
        (None, None, None) => Ok(Login::Anonymous),
        (Some(token), None, None) => Ok(Login::Token(token)),
        (None, Some(credential), scope) => Ok(Login::Client { credential, scope }),
        _ => Err(invalid("give either the option \"token\", or \"credential\" with or without \"scope\"")),
    }
}

fn interval(text: &str) -> Result<Duration> {
    let parsed = Type::Interval.parse([Some(text)]).ok().map(|it| Interval::decode(it.as_binary::<i64>().value(0)));
    let micros = parsed.filter(|it| it.months == 0 && it.days == 0).and_then(|it| it.micros.try_into().ok());
    let interval = micros.map(Duration::from_micros).filter(|it| *it <= MAX_COMMIT_INTERVAL);
    interval.ok_or_else(|| invalid("the option \"commit_interval\" must be at most an hour, such as '30 seconds'"))
}

fn count(text: &str) -> Result<usize> {
    let count = text.parse().ok().filter(|it| (2..=MAX_KEEP_SNAPSHOTS).contains(it));
    count.ok_or_else(|| invalid(format!("the option \"keep_snapshots\" must be from 2 to {MAX_KEEP_SNAPSHOTS}")))
}
