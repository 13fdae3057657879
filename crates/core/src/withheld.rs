//! Errors that quote rows: a view's failure on a row, and a table's rejected value or message.
//!
//! Such an error reaches people who may not read that row: the readers of views, a sink's status, logs. So its `message` never
//! has a value, and the text that has one travels beside it. Only a session that has checked its client's rights
//! [reveals](Error::revealed) that. Code that forgets the check thus shows too little, and never too much.

use crate::access::{Privileges, Role};
use crate::error::Withheld;
use crate::rights::{Need, Rights};
use crate::{Catalog, Error, RelationId, SqlState};

/// What each SQLSTATE says of a row, in words that quote nothing.
const CONDITIONS: [(&str, &str); 15] = [
    ("0A000", "unsupported value"),
    ("21000", "more than one row returned by a subquery"),
    ("22001", "value too long"),
    ("22003", "value out of range"),
    ("22004", "null value not allowed"),
    ("22007", "invalid input syntax for a date or time"),
    ("22008", "date or time out of range"),
    ("22012", "division by zero"),
    ("22015", "interval out of range"),
    ("2201B", "invalid regular expression"),
    ("2201E", "invalid argument for a logarithm"),
    ("2201F", "invalid argument for a power or square root"),
    ("22P02", "invalid input syntax"),
    ("54000", "value too large or recursion too deep"),
    ("55S02", "too few levels for a recursion"),
];

fn condition(state: SqlState) -> &'static str {
    CONDITIONS.iter().find(|it| it.0 == state.as_str()).map_or("invalid value", |it| it.1)
}

impl Error {
    /// The same error of a statement that scans rows which its user may not read, with no value if a row may have raised it.
    ///
    /// A view's own expression may fail on a row that a later join drops. A constraint is violated only by rows that the statement
    /// writes, so that error is left as it is, like those that no expression raises.
    pub fn without_values(self) -> Self {
        let is_of_expression = self.is_of_a_row() && matches!(&self.state.as_str()[..2], "0A" | "21" | "22");
        if !is_of_expression || self.withheld.is_some() {
            return self;
        }
        let reason =
            "The value is shown only to those who may read all tables beneath the views that this statement reads";
        self.state.error(format!("{}. {reason}", condition(self.state)))
    }
}

impl Catalog {
    /// The error for reads of a materialized `view`, whose query has raised this `error` on some row.
    pub fn failure_of_view(&self, view: RelationId, error: Error) -> Error {
        let Some(relation) = self.get(view).filter(|_| error.withheld.is_none()) else { return error };
        let (condition, place) = (condition(error.state), format!("in materialized view \"{}\"", relation.name));
        let public = format!("{condition} {place}. A read of it names the row, to those who may read its upstream");
        let withheld = Withheld { relation: view, message: format!("{} {place}", error.message) };
        Error { withheld: Some(withheld.into()), ..error.state.error(public) }
    }

    /// The error for reads of a `table` that has a source. If this `error` quotes a reject, that is withheld.
    pub fn failure_of_table(&self, table: RelationId, error: Error) -> Error {
        let relation = self.get(table).filter(|_| error.state == SqlState::DATA_EXCEPTION);
        let Some((relation, rejects)) = relation.and_then(|it| Some((it, self.get(it.rejects_id(table))?))) else {
            return error;
        };
        let trouble = match relation.follows_database() {
            true => "can't hold a value that upstream has",
            false => "may be out of date, as it has rejected a message",
        };
        let (name, rejects) = (&relation.name, &rejects.name);
        let public =
            format!("table \"{name}\" {trouble}. \"{rejects}\" lists it, and a read of the table says what to do");
        let withheld = Withheld { relation: table, message: error.message };
        Error { withheld: Some(withheld.into()), ..error.state.error(public) }
    }
}

impl Rights<'_> {
    /// Whether it may read all rows that a relation's errors can quote: a table's own, or those that a view's plan scans.
    /// The right to a plain view in between is not enough, as that may hide the very row.
    pub fn may_see_rows_behind(&self, relation: RelationId) -> bool {
        let may_read = |id| self.require(&Need::on(id, Privileges::SELECT)).is_ok();
        self.role >= Some(Role::Reader)
            || self.catalog.get(relation).is_some_and(|it| match it.view() {
                Some(_) => it.upstream().into_iter().all(may_read),
                None => may_read(relation),
            })
    }
}
