//! A table's retention: its options, and the test for the rows that it no longer keeps.
//!
//! A `timestamp` or a `date` doesn't say which zone it is in, and a wrong guess deletes live rows. So a retention on such a column
//! must name its zones. A row expires only once it has by the clocks of all these, and of UTC, which is what streams mostly send.

use std::collections::BTreeSet;
use std::time::SystemTime;

use seamline_core::binding::Premise;
use seamline_core::catalog::{Column, Expiry, Relation};
use seamline_core::expr::Selection;
use seamline_core::source::Secret;
use seamline_core::{Catalog, RelationId, Result, SqlState};

use crate::Target;
use crate::bind::{Binder, Context, Zones};
use crate::error::refuse;
use crate::parse::quote_string;
use crate::scalar::Scalar;
use crate::value::Type;
use crate::value::time::DAY;
use crate::value::zone::Zone;

/// The rows of a table with a retention that have expired at `now`.
pub fn expired_rows(table: &Relation, now: SystemTime) -> Result<Selection> {
    let Expiry { column, after, zones } = table.expiry.as_ref().expect("a table with a retention");
    let catalog = Catalog::default();
    let context = Context::of_the_cluster(&catalog, now);
    let mut binder = Binder::new(&context, "", Vec::new(), false);
    let row = Vec::from_iter(table.columns.iter().map(|column| binder.ids.var(Type::of(column))));
    let ty = row[*column].ty;
    let instant = binder.substitute("now() - a", vec![Scalar::literal(Type::Interval, after)])?;
    // A zone's clocks may be about to go back, by two hours at most, and then give earlier times to later rows.
    let later = binder.substitute("a + interval '2 hours'", vec![instant.clone()])?;
    let mut earliest = instant.clone();
    for zone in zones {
        binder.zones = Zones::all(Some(zone.clone()));
        // For a `timestamptz` too: one that was a `timestamp` has taken its local times for UTC's.
        let [clock, later_clock] = [&instant, &later].map(|at| binder.toward(at.clone(), Type::Timestamp));
        let least = binder.substitute("least(a, b - interval '2 hours', c)", vec![clock, later_clock, earliest])?;
        earliest = Scalar::of_value(least.ty, &least.constant()?);
    }
    // A date expires with the end of its day. In the column's own type, the bound lets a scan skip blocks.
    let cutoff = earliest.cast(ty);
    let cutoff = Scalar::of_value(cutoff.ty, &cutoff.constant()?);
    Scalar::selection(vec![binder.substitute("a < b", vec![row[*column].into(), cutoff])?], &row)
}

impl Binder<'_> {
    /// The `value` that a write gives a column. Fails if it is a time of the session's zone which the column's retention would take
    /// for older than it is. If it `may_read_query`, all that has been bound before it may be part of it.
    pub(super) fn guarding_retention(
        &mut self,
        column: &Column,
        may_read_query: bool,
        value: impl FnOnce(&mut Self) -> Result<Scalar>,
    ) -> Result<Scalar> {
        let readings_before = self.clock_readings.get();
        let value = value(self)?;
        let is_local = self.clock_readings.get() > readings_before
            || may_read_query && readings_before > 0 && !value.columns().is_empty();
        if is_local { self.check_local_times(column).map(|()| value) } else { Ok(value) }
    }

    /// [`take_expiry`] for a table that exists. The result may keep parts of its present retention, so the statement rests on that.
    pub(in crate::bind) fn changed_expiry(
        &self,
        id: RelationId,
        table: &Relation,
        options: &mut Vec<(String, Secret)>,
    ) -> Result<Option<Expiry>> {
        self.assume(Premise::Expiry(id, table.expiry.clone()));
        take_expiry(table, options)
    }

    /// Has a load from files fail if it would turn instants into such times.
    pub(in crate::bind) fn guard_retention_of_load(&self, target: &mut Target) {
        let column = target.relation.expiry.as_ref().map(|it| &target.relation.columns[it.column]);
        target.refusal_of_instants = column.and_then(|it| self.check_local_times(it).err());
    }

    /// Fails if a column of the table that is written can't take times of the session's zone.
    fn check_local_times(&self, column: &Column) -> Result<()> {
        if let Some((table, zone)) = self.written.borrow().as_ref().zip(self.zones.operations.as_ref())
            && let Some(expiry) = &table.expiry
            && table.columns[expiry.column].name == column.name
            && column.has_local_times()
            && is_ever_behind(zone, &expiry.zones, self.context.now)?
        {
            let all = quote_string(&format!("{}, {zone}", expiry.zones.join(", ")));
            return Err(SqlState::INVALID_ARGUMENT.error(format!(
                "column \"{}\" would get a time of this session's zone, {zone}, which is west of the retention_timezone of \
                 table \"{}\", so the row would be deleted early. To add the zone, run ALTER TABLE ... SET \
                 (retention_timezone = {all}); or SET TIME ZONE to one that is listed",
                column.name, table.name
            )));
        }
        Ok(())
    }
}

/// Whether a zone's clocks are behind those of UTC and of all `listed` zones, in any season from `now` on.
fn is_ever_behind(zone: &str, listed: &[String], now: SystemTime) -> Result<bool> {
    let zone = Zone::of_session(zone)?;
    let listed = listed.iter().map(|name| Zone::of_session(name)).collect::<Result<Vec<_>>>()?;
    let now = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i128;
    let mut seasons = (0..4).map(|quarter| now + i128::from(quarter * 91 * DAY));
    Ok(seasons.any(|at| listed.iter().chain([&Zone::UTC]).all(|other| zone.offset(at) < other.offset(at))))
}

/// Takes the options of a retention out of those of a table, if there are any. If the table has a retention already, its zones stay
/// unless they or the column are replaced, and they can be replaced alone.
pub(in crate::bind) fn take_expiry(table: &Relation, options: &mut Vec<(String, Secret)>) -> Result<Option<Expiry>> {
    let mut take = |name: &str| options.extract_if(.., |option| option.0 == name).last().map(|(_, value)| value.0);
    let invalid = |message: String| SqlState::INVALID_ARGUMENT.error(message);
    // A `retention` deletes old rows, which bounds a table that would only grow; the gain was not measured. Off because
    // a deletion can't be undone. Turn it on for events that are of no use after some time. journal/clocks.md says
    // which clock decides, and journal/dead-rows.md what such deletions cost views.
    let (after, name, listed) = (take("retention"), take("retention_column"), take("retention_timezone"));
    let (after, name) = match (after, name, &table.expiry) {
        (Some(after), Some(name), _) => (after, name),
        (None, None, _) if listed.is_none() => return Ok(None),
        (None, None, Some(old)) => (old.after.to_string(), table.columns[old.column].name.clone()),
        (None, None, None) => {
            return Err(invalid("the option retention_timezone needs retention and retention_column".into()));
        }
        _ => return Err(invalid("the options retention and retention_column go together".into())),
    };
    // Its log may omit an updated row's large values, which are then taken from the row that has been deleted here.
    let is_postgres =
        |(name, value): &(String, Secret)| name == "connector" && value.0.eq_ignore_ascii_case("postgres");
    refuse([(
        table.follows_database() || options.iter().any(is_postgres),
        "a retention on a table that follows PostgreSQL",
    )])?;
    let column = table.position(&name);
    let column = column.ok_or_else(|| SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist")))?;
    let ty = Type::of(&table.columns[column]);
    if !matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz) {
        return Err(invalid(format!("the retention_column \"{name}\" must be a date or a timestamp")));
    }
    let parsed = Type::Interval.parse([Some(after.as_str())]).map_err(|(_, error)| error)?;
    let after = Type::Interval.to_text(&parsed, 0).filter(|text| !text.contains('-'));
    let after = after.ok_or_else(|| invalid("a retention can't be negative".into()))?;
    let zones = match (listed, &table.expiry) {
        (Some(list), _) => parse_zones(&list)?,
        (None, Some(old)) if old.column == column => old.zones.clone(),
        (None, _) => Box::default(),
    };
    if zones.is_empty() && table.columns[column].has_local_times() {
        return Err(invalid(format!(
            "the retention_column \"{name}\" has no time zone, so the option retention_timezone must name the zone of its values, \
             such as retention_timezone = 'America/New_York'. List the zones of all who write it: now() stores the time of the \
             session's zone, which JDBC takes from its machine"
        )));
    }
    let expiry = Expiry { column, after: after.into(), zones };
    expired_rows(&Relation { expiry: Some(expiry.clone()), ..table.clone() }, SystemTime::UNIX_EPOCH)?;
    Ok(Some(expiry))
}

/// The names in a list of time zones with commas between, sorted.
fn parse_zones(list: &str) -> Result<Box<[String]>> {
    let names = BTreeSet::from_iter(list.split(',').map(str::trim));
    names.into_iter().map(|name| Zone::of_session(name).map(|_| name.to_owned())).collect()
}
