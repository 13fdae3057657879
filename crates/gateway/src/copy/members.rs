//! A line of JSON Lines as the fields of a record. Each member goes to the column of its name, as by `json_populate_record`.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use seamline_connectors::json;
use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_sql::{Target, Type, push_array_element};

use super::records::{Fields, malformed};

/// How a member's name matches a column's. Of several members for one column, the last of the best counts.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Match {
    None,
    InAnotherCase,
    Exact,
}

pub struct Members {
    table: Arc<Relation>,
    types: Vec<Type>,
    /// The columns' places, by their names and by those in lower case.
    exact: HashMap<String, usize>,
    folded: HashMap<String, usize>,
    /// The names of the last line's first members, each with its column. Most lines have the same ones in the same order.
    recent: Vec<(String, Option<(usize, Match)>)>,
    /// For each column, in the line that is being read.
    matches: Vec<Match>,
    /// The text of an array.
    scratch: String,
}

/// How many names are [remembered](Members::recent).
const MAX_RECENT: usize = 2048;

impl Members {
    pub fn new(target: &Target) -> Self {
        let names = || target.columns.iter().map(|&index| &target.relation.columns[index].name).zip(0..);
        Self {
            table: target.relation.clone(),
            types: target.types(),
            exact: names().map(|(name, place)| (name.clone(), place)).collect(),
            folded: names().map(|(name, place)| (name.to_lowercase(), place)).collect(),
            recent: Vec::new(),
            matches: vec![Match::None; target.columns.len()],
            scratch: String::new(),
        }
    }

    /// Adds a field for each column, unless it fails.
    pub fn read(&mut self, line: &str, fields: &mut Fields) -> Result<()> {
        let (first, mut count, mut unfit) = (fields.len(), 0, None);
        fields.add_nulls(self.types.len());
        self.matches.fill(Match::None);
        let read = json::members(line, |name, value| {
            count += 1;
            match self.column_of(name, count - 1).filter(|&(place, how)| how >= self.matches[place]) {
                None => Ok(()),
                Some((place, how)) => {
                    self.matches[place] = how;
                    let text = text_of(value, self.types[place], &mut self.scratch);
                    let text = text.inspect_err(|_| unfit = Some(name.to_owned()))?;
                    fields.set(first + place, text.as_deref());
                    Ok(())
                }
            }
        });
        if let Err(reason) = read {
            fields.truncate(first);
            // The parser knows only this line.
            let reason = reason.replace("at line 1 column", "at byte");
            return Err(malformed(match unfit {
                Some(name) => format!("member \"{name}\": {reason}"),
                None => format!("{reason}; each line must have one whole object"),
            }));
        }
        let absent = self.matches.iter().enumerate().filter(|(_, how)| **how == Match::None);
        fields.absent.extend(absent.map(|(place, _)| first + place));
        Ok(())
    }

    /// The column of a line's member with this `index`.
    fn column_of(&mut self, name: &str, index: usize) -> Option<(usize, Match)> {
        if let Some((_, column)) = self.recent.get(index).filter(|it| it.0 == name) {
            return *column;
        }
        let exact = self.exact.get(name).map(|&place| (place, Match::Exact));
        let alike = || self.folded.get(&name.to_lowercase()).filter(|_| self.table.position(name).is_none());
        let column = exact.or_else(|| alike().map(|&place| (place, Match::InAnotherCase)));
        if let Some(recent) = self.recent.get_mut(index) {
            name.clone_into(&mut recent.0);
            recent.1 = column;
        } else if index < MAX_RECENT {
            self.recent.push((name.into(), column));
        }
        column
    }
}

/// What a column of this type is to read for a JSON `value`; or none for NULL.
fn text_of<'a>(value: &'a str, ty: Type, scratch: &'a mut String) -> Result<Option<Cow<'a, str>>, String> {
    Ok(Some(match (value.as_bytes()[0], ty) {
        (b'n', _) => return Ok(None),
        (_, Type::Json | Type::Jsonb) => value.into(),
        (b'"', _) => json::string(value)?,
        (b'[', _) if let Some(element) = ty.element() => {
            scratch.clear();
            json::elements(value, |item| {
                scratch.push(if scratch.is_empty() { '{' } else { ',' });
                push_array_element(text_of(item, element, &mut String::new())?.as_deref(), scratch);
                Ok(())
            })?;
            scratch.push_str(if scratch.is_empty() { "{}" } else { "}" });
            Cow::Borrowed(scratch)
        }
        // SQL would read the seconds 1701011201 as a day of the year 170101, and pandas' milliseconds as seconds.
        (b'-' | b'0'..=b'9', Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval) => {
            return Err(format!(
                "a number is no {ty}; write it as a string, or load it as a number and convert it in a view"
            ));
        }
        // Writers that hold integers with NULLs as floats give them a fraction.
        (_, Type::SmallInt | Type::Int | Type::BigInt) => value.strip_suffix(".0").unwrap_or(value).into(),
        _ => value.into(),
    }))
}
