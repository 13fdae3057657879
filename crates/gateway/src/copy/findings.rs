//! What a `COPY` learns of its data beside the rows, and tells its client once all has been read.

use std::collections::BTreeSet;

use seamline_core::{Error, Result, SqlState};
use seamline_sql::Target;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Findings {
    /// How many rows `ON_ERROR ignore` has left out, and what was wrong with the first.
    skipped: u64,
    first_skipped: Option<String>,
    /// In data whose columns go by name: the places in the target of those that some of it has, and of those that some lacks.
    present: BTreeSet<usize>,
    absent: BTreeSet<usize>,
    /// The first file that they are of.
    file: Option<String>,
}

/// Whether `ON_ERROR ignore` applies to an error in a value. A limit or a constraint still ends the `COPY`.
pub fn is_skippable(error: &Error) -> bool {
    error.state.as_str().starts_with("22")
}

impl Findings {
    pub fn skip(&mut self, rows: usize, describe_first: impl FnOnce() -> String) {
        self.skipped += rows as u64;
        self.first_skipped.get_or_insert_with(describe_first);
    }

    pub fn note_column(&mut self, place: usize, is_present: bool) {
        if is_present { &mut self.present } else { &mut self.absent }.insert(place);
    }

    /// The same, with the name of their file.
    pub fn in_file(self, url: &str) -> Self {
        Self { first_skipped: self.first_skipped.map(|it| format!("\"{url}\": {it}")), file: Some(url.into()), ..self }
    }

    /// Adds those of later data.
    pub fn extend(&mut self, later: Self) {
        self.skipped += later.skipped;
        self.first_skipped = self.first_skipped.take().or(later.first_skipped);
        self.file = self.file.take().or(later.file);
        self.present.extend(later.present);
        self.absent.extend(later.absent);
    }

    /// The notices for the client. A column that none of the data has is likely misspelt, and so an error. But in data that
    /// `is_sparse`, as JSON is, it may just have had no value.
    pub fn conclude(self, target: &Target, is_sparse: bool) -> Result<Vec<String>> {
        let name = |&place: &usize| format!("\"{}\"", target.relation.columns[target.columns[place]].name);
        let names = Vec::from_iter(self.absent.difference(&self.present).map(name)).join(" or ");
        if !names.is_empty() && (!is_sparse || self.present.is_empty()) {
            let what = match self.file.filter(|_| !is_sparse) {
                Some(file) => format!("neither \"{file}\" nor any other file has a column"),
                None => "no line has a member".into(),
            };
            return Err(SqlState::UNDEFINED_COLUMN
                .error(format!("{what} {names}; to leave one out, list the others after the table's name")));
        }
        let lacking = (!names.is_empty()).then(|| format!("no line has a member {names}, so all rows got the default"));
        let skipped = self.first_skipped.map(|first| {
            let rows = if self.skipped == 1 { "row was" } else { "rows were" };
            format!("{} {rows} skipped due to data type incompatibility, such as {first}", self.skipped)
        });
        Ok(lacking.into_iter().chain(skipped).collect())
    }
}
