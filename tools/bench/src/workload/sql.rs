//! A [`Query`] as SQL.

use super::{Aggregate, Condition, Field, Kind, Query, Shape, Term, Variant};

impl Variant {
    /// The statement that selects a query's rows.
    pub(super) fn select(self, Query { from, joins, filter, shape }: &Query) -> String {
        let mut source = from.name().to_owned();
        for &foreign_key in joins {
            let table = foreign_key.referenced();
            source += &format!(" JOIN {} ON {} = {}", table.name(), column(table.id()), column(foreign_key));
        }
        if !filter.is_empty() {
            source += &format!(" WHERE {}", self.conditions(filter, " AND "));
        }
        match shape {
            Shape::Rows(terms) => format!("SELECT {} FROM {source}", self.outputs(terms)),
            Shape::Groups(keys, aggregates) => {
                let mut outputs = self.outputs(keys);
                for aggregate in aggregates {
                    let total = if outputs.ends_with(" AS total") { "other_total" } else { "total" };
                    outputs += &match aggregate {
                        Aggregate::Count => ", count(*) AS n".to_owned(),
                        Aggregate::Sum(of) => format!(", sum({}) AS {total}", self.term(of)),
                        Aggregate::Min(of) => format!(", min({}) AS lowest", self.term(of)),
                        Aggregate::Max(of) => format!(", max({}) AS highest", self.term(of)),
                    };
                }
                let keys = Vec::from_iter(keys.iter().map(|key| self.term(key))).join(", ");
                format!("SELECT {outputs} FROM {source} GROUP BY {keys}")
            }
            Shape::TopThree { group, by } => {
                let (group, id, by) = (group.name(), from.id().name(), by.name());
                format!(
                    "SELECT {group}, {id}, {by} FROM (SELECT {group}, {id}, {by}, row_number() OVER \
                     (PARTITION BY {group} ORDER BY {by} DESC, {id}) AS place FROM {source}) ranked WHERE place <= 3"
                )
            }
            Shape::Tally { of, .. } => {
                let Shape::Groups(pair, _) = &**of else { unreachable!("a standing view's tally is a distinct count") };
                let (key, value) = (self.term(&pair[0]), self.term(&pair[1]));
                format!(
                    "SELECT {}, count(DISTINCT {value}) AS n FROM {source} GROUP BY {key}",
                    self.outputs(&pair[..1])
                )
            }
        }
    }

    /// A select list, in which no two columns have the same name.
    fn outputs(self, terms: &[Term]) -> String {
        let outputs = terms.iter().enumerate().map(|(at, term)| match term {
            Term::Field(_) | Term::Day(_) => self.term(term),
            _ => format!("{} AS value_{at}", self.term(term)),
        });
        Vec::from_iter(outputs).join(", ")
    }

    fn term(self, term: &Term) -> String {
        match *term {
            Term::Field(field) => column(field),
            Term::Day(field) => format!("date_trunc('day', {})", column(field)),
            Term::Hour(field) => format!("date_trunc('hour', {})", column(field)),
            Term::Difference(left, right) => format!("{} - {}", column(left), column(right)),
            Term::Bucket(field, width) if matches!(self.kind(field), Kind::Int | Kind::BigInt) => {
                format!("{} / {width}", column(field))
            }
            Term::Bucket(field, width) => format!("floor({} / {})::int", column(field), self.literal(field, width)),
            Term::Remainder(field, divisor) => format!("{} % {divisor}", column(field)),
            Term::Multiple(field, factor) => format!("{} * {factor}", column(field)),
            Term::Coalesce(field, default) => format!("coalesce({}, {})", column(field), self.literal(field, default)),
            Term::Case { tested, above, then } => {
                format!("CASE WHEN {} > {} THEN {} END", column(tested), self.literal(tested, above), column(then))
            }
        }
    }

    fn conditions(self, conditions: &[Condition], connective: &str) -> String {
        let list = |field, values: &[i64]| Vec::from_iter(values.iter().map(|&it| self.literal(field, it))).join(", ");
        let conditions = conditions.iter().map(|condition| match condition {
            Condition::Between(field, range) => {
                let [low, high] = [range.start(), range.end()].map(|&bound| self.literal(*field, bound));
                format!("{} BETWEEN {low} AND {high}", column(*field))
            }
            Condition::In(field, values) => format!("{} IN ({})", column(*field), list(*field, values)),
            Condition::NotIn(field, values) => format!("{} NOT IN ({})", column(*field), list(*field, values)),
            Condition::IsNull(field) => format!("{} IS NULL", column(*field)),
            Condition::Any(choices) => format!("({})", self.conditions(choices, " OR ")),
        });
        Vec::from_iter(conditions).join(connective)
    }

    fn literal(self, field: Field, value: i64) -> String {
        match self.kind(field) {
            kind @ (Kind::Int | Kind::BigInt | Kind::Degrees | Kind::Numeric) => kind.print(value),
            kind => format!("'{}'", kind.print(value)),
        }
    }
}

fn column(field: Field) -> String {
    format!("{}.{}", field.table.name(), field.name())
}
