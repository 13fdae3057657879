//! A view's clock, where it is read only to the day or to the hour.
//!
//! Joined to every row, `now()` would change them all at every epoch. But if each use of it drops the minutes, as `current_date` does, a clock
//! that stands still between those changes gives the same answers. Such a clock is an aggregate of the real one, and so a relation like any other.

use recursive::recursive;

use super::{Aggregate, JoinKind, Rel, Source};
use crate::scalar::{Calendar, Fold, Function, Id, Ids, Local, Node, Scalar, Templates, Var};
use crate::value::rows::reader;
use crate::value::time::Unit;
use crate::value::zone::Zone;
use crate::value::{Interval, Type};

/// A time during which a value stays the same.
#[derive(Clone, PartialEq)]
enum Period {
    /// In the zone with this name.
    Day(String),
    Hour,
    /// The hours and days of all zones begin with one.
    QuarterHour,
}

impl Period {
    /// That of `value`, if it is a date, a truncation or a field of the clock with this id.
    fn of(value: &Scalar, now: Id) -> Option<Self> {
        let Node::Call(function, arguments) = &value.node else { return None };
        let (field, zone) = match (function, &arguments[..]) {
            (Function::Cast, [time]) if value.ty == Type::Date => ("day", zone_of(time, now)?),
            (Function::Templates(Templates::Write), [time, template])
                if template.is_template_of("YYYY YY MM DD YYYYMM YYYYMMDD Mon Month Day Dy") =>
            {
                ("day", zone_of(time, now)?)
            }
            (Function::Calendar(Calendar::Truncate | Calendar::Extract), [field, time]) => {
                (field.as_literal()??, zone_of(time, now)?)
            }
            (Function::Local(Local::Truncate | Local::Extract), [field, time, zone]) if time.as_var()?.id == now => {
                (field.as_literal()??, zone.as_literal()??)
            }
            _ => return None,
        };
        let is_of_day = ["dow", "isodow", "doy", "isoyear"].iter().any(|own| own.eq_ignore_ascii_case(field));
        match if is_of_day { Unit::Day } else { Unit::named(field)? } {
            Unit::Hour => Some(if zone == "UTC" { Self::Hour } else { Self::QuarterHour }),
            unit => (unit > Unit::Hour).then(|| Self::Day(zone.into())),
        }
    }

    /// One that lies within both.
    fn within(self, other: Self) -> Self {
        match (self, other) {
            (a, b) if a == b => a,
            (Self::Day(zone), Self::Hour) | (Self::Hour, Self::Day(zone)) if zone == "UTC" => Self::Hour,
            _ => Self::QuarterHour,
        }
    }

    /// When the one that has this instant began.
    fn start(self, now: Scalar) -> Scalar {
        let text = |text: &str| Scalar::literal(Type::Text, text);
        let (function, arguments) = match self {
            Self::Day(zone) if zone == "UTC" => (Function::Calendar(Calendar::Truncate), vec![text("day"), now]),
            Self::Day(zone) => (Function::Local(Local::Truncate), vec![text("day"), now, text(&zone)]),
            Self::Hour => (Function::Calendar(Calendar::Truncate), vec![text("hour"), now]),
            Self::QuarterHour => {
                let origin = Scalar::literal(Type::TimestampTz, "1970-01-01 00:00:00+00");
                (Function::Calendar(Calendar::Bin), vec![Scalar::literal(Type::Interval, "00:15:00"), now, origin])
            }
        };
        Scalar::call(function, arguments, Type::TimestampTz)
    }
}

/// The name of a zone, if `time` is what the clock with this id shows there, give or take whole days.
fn zone_of(time: &Scalar, now: Id) -> Option<&str> {
    let Node::Call(function, arguments) = &time.node else { return (time.as_var()?.id == now).then_some("UTC") };
    match (function, &arguments[..]) {
        (Function::Calendar(Calendar::Add | Calendar::Subtract), [time, by]) if by.ty == Type::Interval => {
            let by: Interval = reader(&by.as_literal().and_then(|_| by.constant().ok())?)(0)?;
            zone_of(time, now).filter(|_| by.micros == 0)
        }
        (Function::Local(Local::Clock), [instant, zone]) if instant.as_var()?.id == now => zone.as_literal()?,
        (Function::Calendar(Calendar::Zone), [zone, instant])
            if instant.as_var()?.id == now && time.ty == Type::Timestamp =>
        {
            zone.as_literal()?.filter(|name| {
                Zone::of_session(name).is_ok_and(|own| *name == "UTC" || Zone::named(name).ok() == Some(own))
            })
        }
        _ => None,
    }
}

/// Adds the period of each use that `value` makes of a clock, or `None` for one that has no period.
#[recursive]
fn list_periods(value: &Scalar, now: Id, periods: &mut Vec<Option<Period>>) {
    match Period::of(value, now) {
        None if value.as_var().is_none_or(|var| var.id != now) => {
            value.arguments().iter().for_each(|part| list_periods(part, now, periods))
        }
        period => periods.push(period),
    }
}

impl Rel {
    /// Has each clock that is read only coarsely move no more often than it must.
    pub fn coarsen_clocks(&mut self, ids: &mut Ids) {
        let mut clocks = Vec::<Var>::new();
        self.visit_but_bounds(&mut |rel| match rel {
            Self::Scan(Source::Clock, columns) if !clocks.contains(&columns[0].0) => clocks.push(columns[0].0),
            _ => {}
        });
        for now in clocks {
            let mut periods = Vec::new();
            self.visit_but_bounds(&mut |rel| {
                let values = match &*rel {
                    Self::Project(_, columns) => {
                        columns.iter().filter(|column| column.0.id != now.id).map(|column| &column.1).collect()
                    }
                    other => other.scalars(),
                };
                values.into_iter().for_each(|value| list_periods(value, now.id, &mut periods));
            });
            let Some(period) = periods.into_iter().reduce(|a, b| Some(a?.within(b?))).flatten() else { continue };
            let exact = ids.var(now.ty);
            let start = Aggregate::of(Fold::Max, vec![period.start(exact.into())]);
            let coarse = Self::Scan(Source::Clock, vec![(exact, 0)]).aggregate(Vec::new(), vec![(now, start)]);
            self.visit_but_bounds(&mut |rel| {
                if matches!(rel, Self::Scan(Source::Clock, columns) if columns[0].0 == now) {
                    rel.clone_from(&coarse);
                }
            });
        }
    }

    /// Visits its operators, inputs first. It leaves out the clocks that rows are only compared with, which cost nothing as they move.
    #[recursive]
    fn visit_but_bounds(&mut self, visit: &mut dyn FnMut(&mut Self)) {
        match self {
            Self::Join { left, right, kind: JoinKind::Compare(_), .. } if right.reads_only_clock() => {
                left.visit_but_bounds(visit)
            }
            _ => self.inputs_mut().into_iter().for_each(|input| input.visit_but_bounds(visit)),
        }
        visit(self);
    }
}
