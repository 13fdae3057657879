//! The options of a `CREATE TABLE`. A connector takes those that it knows, and any that is left is an error. So nothing
//! reaches a client library unless it is asked for here by name, and no option names a file.

use std::collections::BTreeMap;
use std::fmt::Display;

use seamline_core::catalog::Relation;
use seamline_core::cluster::Command;
use seamline_core::source::{Secret, Slot, Source, SourceState};
use seamline_core::{Error, Result, SqlState};

/// What is shown in place of a secret.
const MASK: &str = "********";

/// The option of `CREATE SINK` that takes a topic or a table from another sink.
pub const TAKE_OVER: &str = "take_over";

/// A table with its source, ready to be created.
pub struct Defined {
    /// The table.
    pub relation: Relation,
    /// The slot that it names, if any.
    pub slot: Option<Slot>,
    /// What the user should know.
    pub notices: Vec<String>,
}

/// A change to a source's options, ready to be made.
pub struct Altered {
    /// What makes it.
    pub command: Command,
    /// What the user should know.
    pub notices: Vec<String>,
}

pub struct Options {
    given: BTreeMap<String, Secret>,
    /// Those that were taken, as they may be shown.
    shown: Vec<(String, String)>,
    known: Vec<&'static str>,
}

impl Options {
    pub fn new(options: Vec<(String, Secret)>) -> Result<Self> {
        let mut given = BTreeMap::new();
        for (name, value) in options {
            if value.0.contains('\0') || given.insert(name.clone(), value).is_some() {
                return Err(invalid(format!("the option \"{name}\" is given twice, or has a zero byte")));
            }
        }
        Ok(Self { given, shown: Vec::new(), known: Vec::new() })
    }

    /// A source's options after `changes`, with the `connector` taken. `secrets` has the values that the source doesn't show.
    /// Fails if one that `is_fixed` would change.
    pub fn changed(
        source: &Source,
        secrets: impl IntoIterator<Item = (&'static str, String)>,
        changes: Vec<(String, Option<Secret>)>,
        is_fixed: impl Fn(&str) -> bool,
    ) -> Result<Self> {
        let mut all = BTreeMap::from_iter(source.options.iter().cloned());
        all.extend(secrets.into_iter().map(|(name, value)| (name.into(), value)));
        for (name, value) in changes {
            let (old, new) = (all.remove(&name), value.map(|value| value.0));
            if (name == "connector" || is_fixed(&name)) && old != new {
                return Err(invalid(format!("the option \"{name}\" can't be changed")));
            } else if old.is_none() && new.is_none() {
                return Err(invalid(format!("the option \"{name}\" is not set")));
            }
            all.extend(new.map(|new| (name, new)));
        }
        let mut options = Self::new(all.into_iter().map(|(name, value)| (name, Secret(value))).collect())?;
        options.text("connector");
        Ok(options)
    }

    /// Whether `changes` leave none of a source's secret options as it is.
    pub fn replaces_all_secrets(source: &Source, changes: &[(String, Option<Secret>)]) -> bool {
        source.options.iter().all(|(name, value)| value != MASK || changes.iter().any(|(changed, _)| changed == name))
    }

    pub fn text(&mut self, name: &'static str) -> Option<String> {
        let value = self.hidden(name)?;
        self.show(name, &value);
        Some(value)
    }

    pub fn secret(&mut self, name: &'static str) -> Option<String> {
        let value = self.hidden(name)?;
        self.show(name, MASK);
        Some(value)
    }

    /// An option that is not shown, unless the caller does that.
    pub fn hidden(&mut self, name: &'static str) -> Option<String> {
        self.known.push(name);
        self.given.remove(name).map(|value| value.0)
    }

    pub fn show(&mut self, name: &str, value: &str) {
        self.shown.push((name.into(), value.into()));
    }

    pub fn required(&mut self, name: &'static str) -> Result<String> {
        self.text(name).filter(|value| !value.is_empty()).ok_or_else(|| missing(name))
    }

    pub fn choice(&mut self, name: &'static str, choices: &[&'static str]) -> Result<Option<&'static str>> {
        let chosen = |value: String| {
            let found = choices.iter().copied().find(|choice| choice.eq_ignore_ascii_case(&value));
            found.ok_or_else(|| invalid(format!("the option \"{name}\" must be one of: {}", choices.join(", "))))
        };
        self.text(name).map(chosen).transpose()
    }

    /// The value of [`TAKE_OVER`]. It is not shown, or a dump of this cluster would take its sinks' destinations from it.
    pub fn takes_over(&mut self) -> Result<bool> {
        let given = self.hidden(TAKE_OVER).map_or(Ok(false), |value| value.to_ascii_lowercase().parse());
        given.map_err(|_| invalid(format!("the option \"{TAKE_OVER}\" must be one of: true, false")))
    }

    /// Whether any [`Self::secret`] was given.
    pub fn has_secrets(&self) -> bool {
        self.shown.iter().any(|(_, value)| value == MASK)
    }

    /// Refuses whatever has not been taken.
    pub fn no_more(&self) -> Result<()> {
        let unknown = |name| invalid(format!("there is no option \"{name}\"; there are: {}", self.known.join(", ")));
        self.given.keys().next().map_or(Ok(()), |name| Err(unknown(name)))
    }

    /// Those that were taken, as they may be shown.
    pub fn into_shown(self) -> Vec<(String, String)> {
        self.shown
    }

    pub fn into_source(self, connector: &str, settings: Secret, slot: Option<String>, owner: String) -> Box<Source> {
        let state = if slot.is_some() { SourceState::Copying } else { SourceState::Ready };
        Box::new(Source {
            connector: connector.into(),
            options: self.shown,
            settings,
            unread_fields: slot.is_none().then(Default::default),
            slot,
            owner,
            state,
            refreshes: 0,
            retypings: Vec::new(),
            types: Default::default(),
            attached: None,
            late_stamps: None,
        })
    }
}

pub fn missing(name: &str) -> Error {
    invalid(format!("the option \"{name}\" is required"))
}

pub fn invalid(reason: impl Display) -> Error {
    SqlState::INVALID_ARGUMENT.error(reason)
}
