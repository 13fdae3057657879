//! `SUBSCRIBE`, `VERIFY`, `EXPLAIN` and `LOCK`, which look at stored relations as a whole.

use seamline_core::access::Privileges;
use seamline_core::catalog::{Noun, Relation, Sql};
use seamline_core::cluster::Figures;
use seamline_core::rights::Need;
use seamline_core::{Epoch, Result, SqlState};
use sqlparser::ast::{Expr, ObjectName};

use super::define::reference;
use crate::bind::{Binder, Clause, Zones};
use crate::error::refuse;
use crate::parse::reparse;
use crate::read::Field;
use crate::read::Query;
use crate::rel::Ties;
use crate::statement::verify::Verification;
use crate::statement::{Statement, Subscription};
use crate::value::{Foreign, Type};

/// These, and then the relation's columns.
fn fields<const N: usize>(first: [(&str, Type); N], relation: &Relation) -> Vec<Field> {
    let own = relation
        .visible()
        .into_iter()
        .map(|index| &relation.columns[index])
        .map(|column| (&*column.name, Type::of(column)));
    first.into_iter().chain(own).map(|(name, ty)| Field { name: name.into(), ty }).collect()
}

impl Binder<'_> {
    pub(in crate::bind) fn subscribe(&mut self, name: &ObjectName, since: Option<&Expr>) -> Result<Subscription> {
        let since = since.map(|since| self.scoped(Clause::Row("SINCE"), |binder| binder.epoch(since))).transpose()?;
        let (id, relation) = self.existing(name)?;
        if !matches!(relation.noun(), Noun::Table | Noun::MaterializedView) {
            let message = format!("\"{}\" is not a table or a materialized view", relation.name);
            return Err(SqlState::WRONG_KIND.error(message));
        }
        self.need(Need::on(id, Privileges::SELECT));
        self.note_followed(relation)?;
        let fields = fields([("_epoch", Type::BigInt), ("_weight", Type::BigInt)], relation);
        let guarded = (0..fields.len()).filter(|&at| fields[at].ty.has_jsonb() && self.has_other_key_order()).collect();
        Ok(Subscription { relation: id, columns: relation.visible(), since, fields, guarded })
    }

    /// The `wanted` figures for the `EXPLAIN` of a view; or none if, through plain views, it reads what the client may not.
    /// They would count the hidden rows that pass a test of the client's choice.
    pub(in crate::bind) fn permitted_figures(&self, view: &Relation, wanted: Figures) -> Result<Figures> {
        let rights = self.context.actor.rights(self.context.catalog)?;
        let is_named = |id| view.sql().is_some_and(|sql| sql.references.iter().any(|it| it.relation == id));
        let is_hidden = |id| view.index().is_none() && !is_named(id) && !rights.may_select(id);
        let scanned = view.view().map(|it| it.plan.upstream()).unwrap_or_default();
        Ok(if scanned.into_iter().any(is_hidden) { Figures::None } else { wanted })
    }

    /// `LOCK TABLE ... IN ACCESS SHARE MODE`, in a transaction that reads one epoch. Nothing can take its tables from it anyway.
    pub(in crate::bind) fn lock(&self, names: &[ObjectName]) -> Result<Statement> {
        let is_read_only = (self.context.setting)("transaction_read_only").is_some_and(|it| it == "on");
        refuse([(!is_read_only, "LOCK, outside a READ ONLY transaction,")])?;
        for name in names {
            self.need(Need::on(self.existing(name)?.0, Privileges::SELECT));
        }
        Ok(Statement::Nothing)
    }

    fn epoch(&mut self, expr: &Expr) -> Result<Epoch> {
        let value = self.exprs([expr])?.remove(0);
        refuse([(!self.scope().subqueries.is_empty(), "a subquery as the argument of SINCE")])?;
        let epoch = self.count_of(value, Type::BigInt, "SINCE")?.or(self.describing.then_some(0));
        let invalid = || SqlState::INVALID_ARGUMENT.error("SINCE must be neither NULL nor negative");
        epoch.and_then(|epoch| epoch.try_into().ok()).map(Epoch).ok_or_else(invalid)
    }

    /// The view's text is bound anew, as a read's is, so that not even its plan is taken on trust.
    pub(in crate::bind) fn verify(&mut self, name: &ObjectName) -> Result<Verification> {
        let (id, view) = self.existing(name).map(|(id, view)| (id, view.clone()))?;
        let Some(sql) = view.sql().filter(|_| view.noun() == Noun::MaterializedView) else {
            return Err(SqlState::WRONG_KIND.error(format!("\"{}\" is not a materialized view", view.name)));
        };
        self.need(Need::on(id, Privileges::SELECT));
        self.rebound = Some(id);
        let visible = view.visible();
        let list = |item: &dyn Fn(usize) -> String| Vec::from_iter((0..visible.len()).map(item)).join(", ");
        let names = list(&|at| format!("c{at}"));
        // These types have no equality but that of their text.
        let ty = |at: usize| Type::of(&view.columns[visible[at]]);
        let keys = list(&|at| match ty(at) {
            Type::Json | Type::Foreign(Foreign::Inet | Foreign::Other(_) | Foreign::Composite(_)) => {
                format!("c{at}::text")
            }
            Type::Foreign(Foreign::Nondeterministic) => format!("c{at} COLLATE \"C\""),
            _ => format!("c{at}"),
        });
        let values = list(&|at| format!("c{at}{}", if ty(at) == Type::Json { "::json" } else { "" }));
        let mut text =
            format!("SELECT sum(stored), sum(computed), NULL::text, {values} FROM (SELECT 1, 0, {keys} FROM ");
        let stored_rows = reference(id, &view, text.len()..text.len() + 1, true);
        text += &format!("v AS s ({names}) UNION ALL SELECT 0, 1, {keys} FROM (");
        let mut references = sql.references.clone();
        references.iter_mut().for_each(|reference| reference.relocate(|byte| text.len() + byte));
        references.push(stored_rows);
        text += &format!(
            "{}) AS q ({names})) AS u (stored, computed, {names}) GROUP BY {names} HAVING sum(stored) <> sum(computed)",
            sql.text
        );
        let fields = fields([("_in_view", Type::BigInt), ("_in_query", Type::BigInt), ("_error", Type::Text)], &view);
        // This read is for the query's errors, which must arise just where the view's do.
        let query = self.read_of(sql)?;
        self.is_as_written = true;
        let differences = Query { fields, ..self.read_of(&Sql { text, references, ..sql.clone() })? };
        Ok(Verification { view: id, query, differences, ids: self.ids.clone() })
    }

    pub(super) fn read_of(&mut self, view: &Sql) -> Result<Query> {
        self.now = self.context.epoch_time;
        let query = reparse(&view.text, |parser| parser.parse_query())?;
        let table = self.apart(&view.text, |binder| {
            binder.zones = Zones::all(view.zone.clone());
            binder.stored_references.clone_from(&view.references);
            binder.reading_view = binder.rebound;
            binder.query(&query)
        })?;
        Ok(self.finish_with(table, Ties::Everywhere))
    }
}
