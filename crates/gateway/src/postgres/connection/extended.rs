//! The extended protocol: statements that are prepared, bound to parameters as portals, and executed.
//!
//! A prepared statement keeps its syntax and its types. Each execution sees the catalog of its own snapshot.

use std::collections::HashMap;
use std::sync::Arc;

use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, TARGET_TYPE_BYTE_PORTAL,
    TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::EmptyQueryResponse;
use seamline_core::memory::{Reservation, metered};
use seamline_core::{Error, Result, SqlState};
use seamline_sql::{Control, Description, Field, Parsed, Type};

use super::Connection;
use super::retry::Call;
use crate::guard::out_of_line;
use crate::postgres::results;
use crate::postgres::wire::{Failure, violation};
use crate::session::{Parameter, Permit, Rows, Session};
use crate::value::{self, Format};

const UNDEFINED_STATEMENT: SqlState = SqlState::new("26000");
const DUPLICATE_STATEMENT: SqlState = SqlState::new("42P05");

/// The two ways for a client to leave a parameter's type to us.
const UNSPECIFIED_OIDS: [u32; 2] = [0, 705];

/// The most bytes of syntax that a prepared statement keeps. A larger one keeps its text, and is parsed at each use.
const MAX_SYNTAX_BYTES: usize = 1 << 20;
/// What a statement or a portal takes apart from its syntax and its parameters' values.
const ENTRY_BYTES: usize = 1 << 10;

/// A connection's statements and portals, by name. The empty name may be used again without being closed.
#[derive(Default)]
pub struct Prepared {
    statements: HashMap<String, Arc<Statement>>,
    portals: HashMap<String, Portal>,
}

pub struct Statement {
    text: Text,
    _memory: Reservation,
    /// Each parameter's type as the client knows it, and as we read it.
    pub parameters: Vec<(u32, Type)>,
    fields: Option<Vec<Field>>,
}

impl Statement {
    /// Its syntax, if it writes rows by its parameters and returns none.
    pub fn row_write(&self) -> Option<Parsed> {
        let Text::Parsed(parsed) = &self.text else { return None };
        (self.fields.is_none() && !self.parameters.is_empty() && ["INSERT", "UPDATE", "DELETE"].contains(&parsed.tag()))
            .then(|| parsed.clone())
    }
}

enum Text {
    Empty,
    Parsed(Parsed),
    Large(Arc<str>),
}

struct Portal {
    memory: Reservation,
    statement: Arc<Statement>,
    formats: Vec<Format>,
    /// How many savepoints the transaction had made when it was bound.
    savepoints_made: usize,
    progress: Progress,
}

enum Progress {
    Bound(Vec<Parameter>),
    Fetching(Rows, Option<Permit>),
    Done,
}

/// Memory for a statement or a portal. A session has only one of each without a name.
fn reserve(name: &str, bytes: usize) -> Result<Reservation> {
    if name.is_empty() { Reservation::new(bytes) } else { Reservation::kept(bytes + name.len() + ENTRY_BYTES) }
}

impl Prepared {
    /// Closes the portals that were bound after the `savepoint` of this number, or all for 0.
    pub fn close_portals_since(&mut self, savepoint: usize) {
        self.portals.retain(|_, portal| portal.savepoints_made < savepoint);
    }

    /// Does the protocol's part of a statement that the `session` has carried out.
    pub fn follow(&mut self, control: &Control, session: &Session) -> Result<()> {
        match control {
            Control::Deallocate(Some(name)) => drop(self.statements.remove(name).ok_or_else(|| no_statement(name))?),
            Control::Deallocate(None) | Control::DiscardAll => self.statements.retain(|name, _| name.is_empty()),
            Control::Commit | Control::Rollback => self.close_portals_since(0),
            Control::RollbackTo(_) => self.close_portals_since(session.last_savepoint()),
            _ => {}
        }
        Ok(())
    }

    /// Leaves the portal without a name as an execution of this `statement` does.
    pub fn note_execution(&mut self, statement: Arc<Statement>, savepoints_made: usize) {
        let (memory, formats) = Default::default();
        self.portals
            .insert(String::new(), Portal { memory, statement, formats, savepoints_made, progress: Progress::Done });
    }

    pub fn statement(&self, name: &str) -> Result<&Arc<Statement>> {
        self.statements.get(name).ok_or_else(|| no_statement(name))
    }
}

impl Connection<'_> {
    pub(super) async fn prepare(&mut self, message: Parse) -> Result<(), Failure> {
        let name = message.name.unwrap_or_default();
        if name.is_empty() {
            self.prepared.statements.remove("");
        } else if self.prepared.statements.contains_key(&name) {
            return Err(DUPLICATE_STATEMENT.error(format!("prepared statement \"{name}\" already exists")).into());
        }
        self.wire.check_sql_encoding()?;
        let sql = Arc::<str>::from(message.query);
        let (mut statements, syntax_bytes) = self.parse(sql.clone()).await?;
        if statements.len() > 1 {
            return Err(SqlState::SYNTAX_ERROR
                .error("cannot insert multiple commands into a prepared statement")
                .into());
        }
        let parsed = statements.pop();
        let is_large = syntax_bytes > MAX_SYNTAX_BYTES;
        let _memory = reserve(&name, if is_large { sql.len() } else { syntax_bytes } + 32 * message.type_oids.len())?;
        let given = message.type_oids.iter().map(|&oid| Type::from_oid(oid)).collect();
        let Description { parameters, fields } = match &parsed {
            Some(parsed) => {
                let interrupt = self.interrupt();
                self.wire.unless_closed(interrupt.guard(self.session.describe(parsed, given))).await??
            }
            None => Description { parameters: Vec::new(), fields: None },
        };
        let oid = |i: usize| message.type_oids.get(i).copied().filter(|oid| !UNSPECIFIED_OIDS.contains(oid));
        let parameters = parameters.into_iter().enumerate().map(|(i, ty)| (oid(i).unwrap_or(ty.oid()), ty)).collect();
        let text = parsed.map_or(Text::Empty, |parsed| if is_large { Text::Large(sql) } else { Text::Parsed(parsed) });
        self.prepared.statements.insert(name, Arc::new(Statement { text, _memory, parameters, fields }));
        self.wire.send(ParseComplete::new());
        Ok(())
    }

    pub(super) async fn bind(&mut self, message: Bind) -> Result<(), Failure> {
        let statement = self.prepared.statement(&message.statement_name.unwrap_or_default())?.clone();
        let name = message.portal_name.unwrap_or_default();
        if !name.is_empty() && self.prepared.portals.contains_key(&name) {
            return Err(SqlState::DUPLICATE_CURSOR.error(format!("portal \"{name}\" already exists")).into());
        }
        let (given, wanted) = (message.parameters.len(), statement.parameters.len());
        if given != wanted {
            return Err(SqlState::PROTOCOL_VIOLATION
                .error(format!("{given} parameters were bound, but the statement has {wanted}"))
                .into());
        }
        let mut parameters = Vec::with_capacity(wanted);
        for (i, format) in formats(&message.parameter_format_codes, wanted)?.into_iter().enumerate() {
            let (oid, ty) = statement.parameters[i];
            if Type::from_oid(oid).is_none() && message.parameters[i].is_some() {
                return Err(SqlState::NOT_SUPPORTED
                    .error(format!(
                        "parameter ${} has the type with OID {oid}, which is not supported; send it as a string",
                        i + 1
                    ))
                    .into());
            }
            let value = metered(|| {
                value::read(ty, format, self.session.settings().zone(), &[message.parameters[i].as_deref()])
            })?
            .map_err(|(_, error)| error)?;
            parameters.push((ty, value));
        }
        let formats = match &statement.fields {
            Some(fields) => formats(&message.result_column_format_codes, fields.len())?,
            None => Vec::new(),
        };
        let memory = reserve(&name, parameters.iter().map(|(_, value)| value.get_array_memory_size()).sum())?;
        // Other statements may run before a named portal is executed, and its query must not see their writes.
        let parsed = if name.is_empty() { None } else { self.syntax(&statement).await? };
        let progress = match parsed.filter(|parsed| parsed.tag() == "SELECT" && parsed.reads_relations()) {
            Some(query) => {
                // Another attempt would not replace the portal's rows.
                self.attempt = None;
                let described = statement.fields.clone().map(|fields| (fields, formats.clone()));
                let call = Call { statement: query, parameters, described, is_last: false, together: None };
                let interrupt = self.interrupt();
                let rows = out_of_line(|| self.start(&call, &interrupt)).await?;
                Progress::Fetching(rows.expect("a query has rows").open_ended()?, self.session.take_permit())
            }
            None => Progress::Bound(parameters),
        };
        let savepoints_made = self.session.savepoints_made();
        self.prepared.portals.insert(name, Portal { memory, statement, formats, savepoints_made, progress });
        self.wire.send(BindComplete::new());
        Ok(())
    }

    /// A prepared statement's syntax, unless it is empty.
    async fn syntax(&mut self, statement: &Statement) -> Result<Option<Parsed>, Failure> {
        let parsed = match &statement.text {
            Text::Empty => None,
            Text::Parsed(parsed) => Some(parsed.clone()),
            Text::Large(sql) => out_of_line(|| self.parse(sql.clone())).await?.0.pop(),
        };
        Ok(parsed)
    }

    pub(super) fn describe(&mut self, message: Describe) -> Result<(), Failure> {
        let name = message.name.unwrap_or_default();
        let rows = match message.target_type {
            TARGET_TYPE_BYTE_STATEMENT => {
                let statement = self.prepared.statement(&name)?;
                self.wire.send(ParameterDescription::new(statement.parameters.iter().map(|&(oid, _)| oid).collect()));
                statement.fields.as_ref().map(|fields| results::describe(fields, &vec![Format::Text; fields.len()]))
            }
            TARGET_TYPE_BYTE_PORTAL => match self.prepared.portals.get(&name) {
                Some(portal) => {
                    portal.statement.fields.as_ref().map(|fields| results::describe(fields, &portal.formats))
                }
                // To drivers, a cursor is a portal.
                None => {
                    let fields = self.session.cursors().fields(&name).map_err(|_| no_portal(&name))?;
                    Some(results::describe(fields, &vec![Format::Text; fields.len()]))
                }
            },
            _ => return Err(violation("invalid target of Describe")),
        };
        match rows {
            Some(rows) => self.wire.send(rows),
            None => self.wire.send(NoData::new()),
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, message: Execute) -> Result<(), Failure> {
        let name = message.name.unwrap_or_default();
        if self.prepared.portals.get(&name).is_some_and(|portal| matches!(portal.progress, Progress::Fetching(..))) {
            self.session.check_not_failed()?;
        }
        let Portal { memory, statement, formats, savepoints_made, progress } =
            self.prepared.portals.remove(&name).ok_or_else(|| no_portal(&name))?;
        let interrupt = self.interrupt();
        let parsed = self.syntax(&statement).await?;
        let is_new = matches!(progress, Progress::Bound(_));
        let limit = if message.max_rows > 0 { message.max_rows as usize } else { usize::MAX };
        let (described, is_last) =
            (Some((statement.fields.clone().unwrap_or_default(), formats.clone())), self.wire.is_sync_next());
        let call = |statement, parameters| Call { statement, parameters, described, is_last, together: None };
        let rows = match (parsed, progress) {
            (None, _) => {
                self.wire.send(EmptyQueryResponse::new());
                None
            }
            (Some(parsed), Progress::Bound(parameters)) => self
                .run(call(parsed, parameters), limit, &interrupt)
                .await?
                .map(|rows| (rows, self.session.take_permit())),
            (Some(parsed), Progress::Fetching(mut rows, permit)) => {
                let resumed = self.session.resume(permit.as_ref(), &rows.interrupt(&interrupt)).await;
                resumed.map_err(|error| rows.failure(error))?;
                self.send_rows(&call(parsed, Vec::new()), &mut rows, limit, &interrupt).await?;
                Some((rows, permit))
            }
            (_, Progress::Done) => return Err(SqlState::NOT_READY.error(format!("portal \"{name}\" has run")).into()),
        };
        let mut progress = Progress::Done;
        if let Some((rows, permit)) = rows {
            let is_kept = is_new && !name.is_empty() && limit < usize::MAX;
            progress = Progress::Fetching(if is_kept { rows.open_ended()? } else { rows }, permit);
        }
        self.prepared.portals.insert(name, Portal { memory, statement, formats, savepoints_made, progress });
        Ok(())
    }

    pub(super) async fn close(&mut self, message: Close) -> Result<(), Failure> {
        let name = message.name.unwrap_or_default();
        match message.target_type {
            TARGET_TYPE_BYTE_STATEMENT => drop(self.prepared.statements.remove(&name)),
            TARGET_TYPE_BYTE_PORTAL => drop(self.prepared.portals.remove(&name)),
            _ => return Err(violation("invalid target of Close")),
        }
        self.wire.send(CloseComplete::new());
        Ok(())
    }
}

/// The formats of `count` values. No code means text, and one code serves for all.
pub fn formats(codes: &[i16], count: usize) -> Result<Vec<Format>> {
    let format = |&code: &i16| match code {
        0 => Ok(Format::Text),
        1 => Ok(Format::Binary),
        _ => Err(SqlState::PROTOCOL_VIOLATION.error(format!("unsupported format code: {code}"))),
    };
    match codes {
        [] => Ok(vec![Format::Text; count]),
        [only] => Ok(vec![format(only)?; count]),
        _ if codes.len() == count => codes.iter().map(format).collect(),
        _ => Err(SqlState::PROTOCOL_VIOLATION.error(format!("{} format codes for {count} values", codes.len()))),
    }
}

fn no_statement(name: &str) -> Error {
    UNDEFINED_STATEMENT.error(format!("prepared statement \"{name}\" does not exist"))
}

fn no_portal(name: &str) -> Error {
    SqlState::UNDEFINED_CURSOR.error(format!("portal \"{name}\" does not exist"))
}
