//! The life of a statement: it is parsed once, then described or planned any number of times.

pub mod claim;
pub mod explain;
pub mod verify;
pub mod write;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::ArrayRef;
use datafusion::sql::sqlparser::ast::visit_relations;
use seamline_core::catalog::Relation;
use seamline_core::cluster::Command;
use seamline_core::source::Secret;
use seamline_core::user::Role;
use seamline_core::{Catalog, Epoch, RelationId, Result};

use crate::bind::{Binder, Parameter};
use crate::parse::Syntax;
use crate::read::Query;
use crate::statement::explain::Explain;
use crate::statement::verify::Verification;
use crate::statement::write::{CopyIn, CopyStyle, Mutation};
use crate::value::Type;

/// One statement, as syntax.
#[derive(Clone)]
pub struct Parsed {
    /// The whole text that it came from, which positions in errors refer to.
    pub(crate) text: Arc<str>,
    pub(crate) tag: &'static str,
    pub(crate) syntax: Arc<Syntax>,
}

/// What a statement's names and stable functions mean.
pub struct Context<'a> {
    /// The tables and views.
    pub catalog: &'a Catalog,
    /// `current_epoch()`.
    pub epoch: Epoch,
    /// `now()` in a query, so that it agrees with the views that it reads.
    pub epoch_time: SystemTime,
    /// `now()` in a write: when the transaction began.
    pub now: SystemTime,
    /// The value of the setting with this name, which is in lower case.
    pub setting: &'a (dyn Fn(&str) -> Option<String> + Sync),
}

/// What a statement takes and gives.
#[derive(Clone, Debug)]
pub struct Description {
    /// The types of `$1`, `$2` and so on.
    pub parameters: Vec<Type>,
    /// The columns of its rows, if it returns any.
    pub fields: Option<Vec<Field>>,
}

/// A column of a query's result.
#[derive(Clone, Debug, PartialEq)]
pub struct Field {
    /// Its name, which others may share.
    pub name: String,
    /// Its type.
    pub ty: Type,
}

/// A statement about the session alone.
#[derive(Clone, Debug, PartialEq)]
pub enum Control {
    /// `SET` or `RESET`.
    Set {
        /// The setting, in lower case.
        name: String,
        /// Its value, with a list joined by `, `; or `None` for its default.
        value: Option<String>,
        /// Whether it lasts only until the transaction ends.
        local: bool,
    },
    /// `RESET ALL`.
    ResetAll,
    /// `SHOW`, of a setting or of `all`.
    Show(String),
    /// `BEGIN`.
    Begin(TransactionMode),
    /// `SET TRANSACTION`.
    SetTransaction {
        /// What to change.
        mode: TransactionMode,
        /// Whether it is for all the session's transactions.
        session: bool,
    },
    /// `COMMIT`.
    Commit,
    /// `ROLLBACK`.
    Rollback,
    /// `SAVEPOINT`.
    Save(String),
    /// `RELEASE`.
    Release(String),
    /// `ROLLBACK TO`.
    RollbackTo(String),
    /// `DEALLOCATE` of a prepared statement, or of all.
    Deallocate(Option<String>),
    /// `DISCARD ALL`.
    DiscardAll,
    /// `FETCH`.
    Fetch {
        /// The cursor's name.
        cursor: String,
        /// How many rows, unless all.
        count: Option<usize>,
        /// How long to wait for them, as it is written.
        timeout: Option<String>,
    },
    /// `CLOSE` of a cursor, or of all.
    Close(Option<String>),
}

/// `SUBSCRIBE`.
pub struct Subscription {
    /// A table or a materialized view.
    pub relation: RelationId,
    /// The epoch at which the client has it, if at any.
    pub since: Option<Epoch>,
    /// An epoch and a weight, then the relation's columns.
    pub fields: Vec<Field>,
}

/// What a session is to do.
pub enum Statement {
    /// Read.
    Query(Query),
    /// `INSERT`, `UPDATE` or `DELETE`.
    Mutation(Mutation),
    /// Take rows from the client.
    CopyIn(CopyIn),
    /// Send the client the rows of this query or subscription, as the data of a `COPY`.
    CopyOut(Box<Statement>, CopyStyle),
    /// Follow a relation's changes.
    Subscribe(Subscription),
    /// Open a cursor.
    Declare {
        /// Its name.
        name: String,
        /// Whether it outlasts its transaction.
        hold: bool,
        /// A query or a subscription.
        rows: Box<Statement>,
    },
    /// Compare a view with its query.
    Verify(Verification),
    /// Pass this to the coordinator.
    Command(Command),
    /// Create a table that a connector feeds.
    CreateSource {
        /// The table, as yet without its source. If it has no columns, it is to have those of the source.
        relation: Relation,
        /// What to make that of, unchecked.
        options: Vec<(String, Secret)>,
        /// Whether a name in use is skipped instead of being an error.
        if_not_exists: bool,
    },
    /// Read how something is run.
    Explain(Explain),
    /// Pass on this `Create` or `Replace` of a materialized view or an index, with the session's rate limit and placement.
    CreateView(Command),
}

impl Statement {
    /// Whether it may run in a read-only transaction.
    pub fn only_reads(&self) -> bool {
        match self {
            Self::Query(_) | Self::CopyOut(..) | Self::Explain(_) => true,
            Self::Subscribe(_) | Self::Declare { .. } | Self::Verify(_) => true,
            statement => matches!(statement, Self::Command(Command::Flush)),
        }
    }

    /// The least role with which `user` may run it. There is no default, so that no new statement goes unguarded.
    pub fn role(&self, user: &str) -> Role {
        match self {
            Self::Query(_) | Self::CopyOut(..) | Self::Explain(_) => Role::Reader,
            Self::Subscribe(_) | Self::Declare { .. } | Self::Verify(_) => Role::Reader,
            Self::Mutation(_) | Self::CopyIn(_) | Self::CreateView(_) => Role::Writer,
            Self::CreateSource { .. } => Role::Admin,
            Self::Command(command) => command.role(user),
        }
    }
}

/// What is asked of a transaction. `None` is what was not mentioned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionMode {
    /// `READ ONLY`, or `READ WRITE`.
    pub read_only: Option<bool>,
    /// Whether the isolation level is `REPEATABLE READ` or above.
    pub repeatable: Option<bool>,
}

impl Parsed {
    /// What it asks of the session, if that is all. Then it is neither described nor planned.
    pub fn control(&self) -> Option<&Control> {
        match &*self.syntax {
            Syntax::Control(control) => Some(control),
            _ => None,
        }
    }

    /// Its command tag, without any counts.
    pub fn tag(&self) -> &'static str {
        self.tag
    }

    /// Whether it is an `INSERT` that looks at no rows, and so comes to a `Put` whatever was written before it.
    pub fn is_blind_insert(&self) -> bool {
        matches!(&*self.syntax, Syntax::Insert(insert) if insert.on.is_none()) && !self.reads_relations()
    }

    /// Whether it has a query with a `FROM` that names anything.
    pub fn reads_relations(&self) -> bool {
        let any = |_: &_| ControlFlow::Break(());
        let syntax = match &*self.syntax {
            Syntax::CopyOut(rows, _) | Syntax::Declare { rows, .. } => rows,
            syntax => syntax,
        };
        match syntax {
            Syntax::Query(query) => visit_relations(query, any).is_break(),
            Syntax::Insert(insert) => visit_relations(&insert.source, any).is_break(),
            syntax => matches!(syntax, Syntax::ShowCreate(_) | Syntax::Subscribe(..) | Syntax::Verify(_)),
        }
    }

    /// Whether it changes the rows of a table.
    pub fn writes_rows(&self) -> bool {
        matches!(*self.syntax, Syntax::Insert(_) | Syntax::Update(_) | Syntax::Delete(_) | Syntax::Copy { .. })
    }

    /// Checks it, and infers the types of the parameters for which the client gave none.
    pub fn describe(&self, context: &Context, parameters: &[Option<Type>]) -> Result<Description> {
        let unset = parameters.iter().map(|&ty| Parameter { ty, value: None }).collect();
        let mut binder = Binder::new(context, &self.text, unset, true);
        let fields = match binder.statement(&self.syntax)? {
            Statement::Query(query) => Some(query.fields),
            Statement::Explain(_) => Some(Explain::fields()),
            Statement::Subscribe(subscription) => Some(subscription.fields),
            Statement::Verify(verification) => Some(verification.fields().to_vec()),
            _ => None,
        };
        let types = binder.parameter_types();
        let inferred: Vec<_> = types.iter().copied().map(Some).collect();
        if fields.is_some() && inferred != parameters {
            // A column may have used a parameter before its type was known, and `plan` will know it from the start.
            return self.describe(context, &inferred);
        }
        Ok(Description { parameters: types, fields })
    }

    /// Plans it, given each parameter's type and its value as an array of one row.
    pub fn plan(&self, context: &Context, parameters: &[(Type, ArrayRef)]) -> Result<Statement> {
        let parameters = parameters.iter().map(|(ty, value)| Parameter { ty: Some(*ty), value: ty.to_text(value, 0) });
        Binder::new(context, &self.text, parameters.collect(), false).statement(&self.syntax)
    }
}
