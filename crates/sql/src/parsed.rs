//! The life of a statement: it is parsed once, then described or planned any number of times.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::ArrayRef;
use seamline_core::binding::Binding;
use seamline_core::ipc::column_bytes;
use seamline_core::memory::measured;
use seamline_core::{Catalog, RelationId, Result};
use sqlparser::ast::visit_relations;

use crate::bind::{Binder, Context, Parameter};
use crate::parse::{self, Control, Syntax};
use crate::read::{Field, LookupPlan, Query};
use crate::statement::Statement;
use crate::statement::batch::RowWrites;
use crate::statement::explain::Explain;
use crate::statement::verify::Verification;
use crate::statistics::Statistics;
use crate::value::Type;

/// The most bytes of a statement that `pg_stat_activity` shows, as in PostgreSQL.
const MAX_PUBLIC_BYTES: usize = 1024;

/// The most bytes of a text, with its parameters, that is likely to be parsed and planned in microseconds.
pub const SHORT_TEXT_BYTES: usize = 1024;

/// The most bytes of a text that gets a generic plan, and of such a plan that a session keeps.
const MAX_GENERIC_TEXT_BYTES: usize = 16 << 10;
const MAX_KEPT_PLAN_BYTES: usize = 64 << 10;

/// Splits a text into statements and parses them all.
pub fn parse(text: &str) -> Result<Vec<Parsed>> {
    let shared = Arc::<str>::from(text);
    let statements = parse::statements(text)?;
    let head = &text[..text.floor_char_boundary(MAX_PUBLIC_BYTES)];
    let has_secrets = statements.iter().any(|(_, syntax)| may_have_secrets(syntax));
    let public_bytes = head.find(['\'', '$', '=']).filter(|_| has_secrets).unwrap_or(head.len());
    let is_alone = statements.len() == 1;
    let parsed = |(tag, syntax)| Parsed { text: shared.clone(), public_bytes, is_alone, tag, syntax: Arc::new(syntax) };
    Ok(statements.into_iter().map(parsed).collect())
}

/// A query that fails just when the materialized view of this name does, unless that can't fail. The context's catalog must have
/// the view as a plain one.
pub fn error_check(context: &Context, view: &str) -> Result<Option<Query>> {
    match parse(&format!("SELECT count(*) FROM {}", parse::quote_qualified(view)))?[0].plan(context, &[])? {
        Statement::Query(query) => Ok(query.rel.can_fail().then_some(query)),
        _ => unreachable!("a SELECT is a query"),
    }
}

/// `VERIFY` of a materialized view, for a commit with this `catalog` and `time`. No rights are checked.
pub fn verification_of(catalog: &Catalog, time: SystemTime, view: RelationId) -> Result<Verification> {
    let name = parse::quote_qualified(catalog.get(view).map_or("", |view| &view.name));
    match parse(&format!("VERIFY MATERIALIZED VIEW {name}"))?[0].plan(&Context::of_the_cluster(catalog, time), &[])? {
        Statement::Verify(verification) => Ok(verification),
        _ => unreachable!("it is a VERIFY"),
    }
}

/// Whether a statement may hold a password. Those that can't are listed, so that a new kind is hidden by default.
fn may_have_secrets(syntax: &Syntax) -> bool {
    use Syntax::*;
    let is_of_rows = matches!(syntax, Query(_) | Insert(_) | Update(_) | Delete(_) | CopyOut(..) | Declare { .. });
    !(is_of_rows || matches!(syntax, Control(_) | CreateView(_) | Explain(..)))
}

/// One statement, as syntax.
#[derive(Clone)]
pub struct Parsed {
    /// The whole text that it came from, which positions in errors refer to.
    text: Arc<str>,
    /// The length of [`Self::public_text`].
    public_bytes: usize,
    is_alone: bool,
    tag: &'static str,
    syntax: Arc<Syntax>,
}

/// What a statement takes and gives.
#[derive(Clone, Debug)]
pub struct Description {
    /// The types of `$1`, `$2` and so on.
    pub parameters: Vec<Type>,
    /// The columns of its rows, if it returns any.
    pub fields: Option<Vec<Field>>,
}

impl Parsed {
    /// What it asks of the session, if that is all. Then it is neither described nor planned.
    pub fn control(&self) -> Option<&Control> {
        match &*self.syntax {
            Syntax::Control(control) => Some(control),
            _ => None,
        }
    }

    /// The start of its text, for other sessions to see. One that may hold a password ends before its first value.
    pub fn public_text(&self) -> &str {
        &self.text[..self.public_bytes]
    }

    /// The bytes of its text, unless it shares that with the `other`.
    pub fn text_bytes_beside(&self, other: &Self) -> usize {
        if Arc::ptr_eq(&self.text, &other.text) { 0 } else { self.text.len() }
    }

    /// Whether its text has no other statement.
    pub fn is_alone(&self) -> bool {
        self.is_alone
    }

    /// Its command tag, without any counts.
    pub fn tag(&self) -> &'static str {
        self.tag
    }

    /// Whether it reads or writes rows, and has at most [`SHORT_TEXT_BYTES`] with these parameters.
    pub fn is_short(&self, parameters: &[(Type, ArrayRef)]) -> bool {
        let parameter_bytes: usize = parameters.iter().map(|(_, value)| column_bytes(value)).sum();
        self.is_of_rows() && self.text.len() + parameter_bytes <= SHORT_TEXT_BYTES
    }

    fn is_of_rows(&self) -> bool {
        matches!(*self.syntax, Syntax::Query(_) | Syntax::Insert(_) | Syntax::Update(_) | Syntax::Delete(_))
    }

    /// Its text, if it may have a generic plan. That then serves all statements with this text and the same types of parameters.
    pub fn text_of_plan(&self) -> Option<&Arc<str>> {
        Some(&self.text).filter(|text| self.is_of_rows() && self.is_alone && text.len() <= MAX_GENERIC_TEXT_BYTES)
    }

    /// Whether it has a query with a `FROM` that names anything.
    pub fn reads_relations(&self) -> bool {
        let any = |_: &_| ControlFlow::Break(());
        let syntax = match &*self.syntax {
            Syntax::CopyOut(rows, _) | Syntax::Export { rows, .. } | Syntax::Declare { rows, .. } => rows,
            syntax => syntax,
        };
        match syntax {
            Syntax::Query(query) | Syntax::CreateTableAs { query, .. } => visit_relations(query, any).is_break(),
            Syntax::Insert(insert) => visit_relations(&insert.source, any).is_break(),
            syntax => matches!(syntax, Syntax::ShowCreate(_) | Syntax::Subscribe(..) | Syntax::Verify(_)),
        }
    }

    /// Checks it, and infers the types of the parameters for which the client gave none.
    pub fn describe(&self, context: &Context, parameters: &[Option<Type>]) -> Result<Description> {
        let unset = parameters.iter().map(|&ty| Parameter { ty, value: None }).collect();
        let mut binder = Binder::new(context, &self.text, unset, true);
        let fields = match binder.statement(&self.syntax)? {
            Statement::Query(query) => Some(query.fields),
            Statement::Returning(returning) => Some(returning.fields),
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
        self.plan_with(context, parameters, None).map(|(statement, _)| statement)
    }

    /// Its generic plan as lookups, if it is a query that has one.
    pub fn plan_lookups(&self, context: &Context, parameters: &[Type]) -> Option<LookupPlan> {
        let (plan, bytes) = measured(|| match self.plan_generic(context, parameters, Some(parameters.len()))? {
            Statement::Query(query) => query.as_lookups(context.catalog),
            _ => None,
        });
        plan.filter(|_| bytes <= MAX_KEPT_PLAN_BYTES)
    }

    /// An execution of it for each row of the `parameters`, if it writes one row each time.
    pub fn plan_for_each(&self, context: &Context, parameters: &[(Type, ArrayRef)]) -> Result<Option<RowWrites>> {
        let (types, values): (Vec<_>, Vec<_>) = parameters.iter().cloned().unzip();
        match (self.plan_generic(context, &types, None), values.first().map(|values| values.len())) {
            (Some(Statement::Mutation(mutation)), Some(count)) => {
                RowWrites::of(mutation, context.catalog, values, count)
            }
            _ => Ok(None),
        }
    }

    /// `None` if it fails, or can't be planned without its parameters' values.
    fn plan_generic(&self, context: &Context, types: &[Type], now_parameter: Option<usize>) -> Option<Statement> {
        // The binder checks the values of those.
        types.iter().all(|ty| ty.foreign().is_none()).then_some(())?;
        let parameters = types.iter().map(|&ty| Parameter { ty: Some(ty), value: None }).collect();
        let mut binder = Binder::new(context, &self.text, parameters, false);
        (binder.is_generic, binder.now_parameter) = (true, now_parameter);
        let statement = binder.statement(&self.syntax).ok()?;
        binder.with_hindsight(|| Binder::new(context, &self.text, Vec::new(), false)).is_none().then_some(statement)
    }

    /// The same, with what [`Statement::statistics`] has found. Returns also its binding, which has the rights that it takes.
    pub fn plan_with(
        &self,
        context: &Context,
        parameters: &[(Type, ArrayRef)],
        statistics: Option<&Statistics>,
    ) -> Result<(Statement, Binding)> {
        let fresh = || {
            let given = parameters.iter().map(|(ty, value)| Parameter { ty: Some(*ty), value: ty.to_text(value, 0) });
            let mut binder = Binder::new(context, &self.text, given.collect(), false);
            binder.statistics = statistics;
            binder
        };
        let mut binder = fresh();
        let mut statement = binder.statement(&self.syntax)?;
        if let Some(wiser) = binder.with_hindsight(fresh) {
            binder = wiser;
            statement = binder.statement(&self.syntax)?;
        }
        let mut binding = binder.binding.take();
        // A schema's name may come to mean another, while a cursor or a block goes on. So a need on a relation stands for its schema too.
        let mut needs = binder.needs.take();
        let included = BTreeSet::from_iter(needs.iter().filter_map(|need| need.included_usage(context.catalog)));
        needs.retain(|need| !included.contains(need));
        let needs = needs.into_iter().chain(binder.needs_to_see).chain(statement.need());
        binding.merge(Binding::to_client(context.actor, needs));
        Ok((statement, binding))
    }
}
