//! `FROM`: tables, subqueries and joins, and the names that they bring into scope.

use seamline_core::access::{Privileges, Role};
use seamline_core::catalog::name::split;
use seamline_core::catalog::{Kind, Noun, Relation};
use seamline_core::rights::Need;
use seamline_core::{Result, SqlState};
use sqlparser::ast::{self, Expr, JoinConstraint, JoinOperator, ObjectName, TableAlias, TableFactor, TableWithJoins};

use super::time_windows::is_time_window;
use super::{Output, Table};
use crate::bind::columns::{FromItem, ItemKind, check_distinguishable};
use crate::bind::expr::call::arguments;
use crate::bind::expr::coerce::Value;
use crate::bind::{Binder, Clause, Name, bounded, shown_columns};
use crate::error::{AMBIGUOUS_COLUMN, UNDEFINED_FUNCTION, refuse, unsupported};
use crate::introspect::pg_catalog::{self, CatalogTable, is_catalogs};
use crate::introspect::system::SystemView;
use crate::parse::{fold, quote_qualified, refusal_of_function};
use crate::rel::{JoinKind, Rel, Source, rejects_nulls};
use crate::scalar::{Comparison, Function, Scalar};
use crate::value::Type;

/// Some of a `FROM` clause.
struct Joined {
    rel: Rel,
    names: Vec<Name>,
}

/// How a join was written, beyond its kind.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Plain,
    /// A right join, which is a left join with its sides swapped.
    Swapped,
    AsOf,
}

impl Binder<'_> {
    /// The rows of a `FROM` clause, whose names are then in scope.
    pub(in crate::bind) fn from(&mut self, items: &[TableWithJoins]) -> Result<Rel> {
        let mut all = Joined { rel: Rel::unit(), names: Vec::new() };
        for item in items {
            let next = self.joins(item, &all.names)?;
            all = self.join(all, JoinKind::Inner, next, &JoinConstraint::None, Form::Plain)?;
        }
        self.scope().names = all.names;
        self.note_collations(&all.rel);
        Ok(all.rel)
    }

    /// `earlier` is what `LATERAL` can see.
    fn joins(&mut self, item: &TableWithJoins, earlier: &[Name]) -> Result<Joined> {
        use JoinOperator::*;
        let mut left = self.deeper(|binder| binder.factor(&item.relation, earlier))?;
        for ast::Join { relation, join_operator, global: is_as_of } in &item.joins {
            let right = self.deeper(|binder| binder.factor(relation, &[earlier, &left.names].concat()))?;
            let (kind, constraint) = match join_operator {
                Join(constraint) | Inner(constraint) | CrossJoin(constraint) => (JoinKind::Inner, constraint),
                Left(constraint) | LeftOuter(constraint) | Right(constraint) | RightOuter(constraint) => {
                    (JoinKind::Left, constraint)
                }
                FullOuter(constraint) => (JoinKind::Full, constraint),
                _ => return Err(unsupported("this kind of join")),
            };
            if matches!(constraint, JoinConstraint::None) != matches!(join_operator, CrossJoin(_)) {
                return Err(
                    SqlState::SYNTAX_ERROR.error("syntax error: a join takes ON or USING, unless it is a CROSS JOIN")
                );
            }
            let form = match join_operator {
                Right(_) | RightOuter(_) => Form::Swapped,
                _ if *is_as_of => Form::AsOf,
                _ => Form::Plain,
            };
            left = self.join(left, kind, right, constraint, form)?;
        }
        Ok(left)
    }

    fn join(
        &mut self,
        mut left: Joined,
        kind: JoinKind,
        mut right: Joined,
        constraint: &JoinConstraint,
        form: Form,
    ) -> Result<Joined> {
        let swapped = form == Form::Swapped;
        check_distinguishable(&left.names, &right.names)?;
        let shared: Vec<String> = match constraint {
            JoinConstraint::Using(columns) => {
                columns.iter().map(|column| Ok(self.qualified(column)?.1)).collect::<Result<_>>()?
            }
            JoinConstraint::Natural => {
                let is_shared = |name: &&Name| {
                    !name.merged && right.names.iter().any(|other| !other.merged && other.column == name.column)
                };
                left.names.iter().filter(is_shared).map(|name| name.column.clone()).collect()
            }
            _ => Vec::new(),
        };
        let (mut names, mut tests) = (Vec::new(), Vec::new());
        let ordered = shared.last().filter(|_| form == Form::AsOf).cloned();
        for column in shared {
            if matches!(constraint, JoinConstraint::Using(_)) && names.iter().any(|name: &Name| name.column == column) {
                return Err(SqlState::DUPLICATE_COLUMN
                    .error(format!("column name \"{column}\" appears more than once in USING clause")));
            }
            let sides = vec![merge(&mut left.names, &column, "left")?, merge(&mut right.names, &column, "right")?];
            let mut values = self.unify(sides.clone(), "JOIN/USING")?;
            let comparison = if ordered.as_ref() == Some(&column) { Comparison::AtLeast } else { Comparison::Equal };
            tests.push(self.compare(comparison, sides[0].clone(), sides[1].clone())?);
            values.iter().for_each(|value| self.mention(value));
            let ty = values[0].ty;
            let is_cast =
                |side: &Value| side.ty().is_some_and(|own| (own.oid(), own.modifier()) != (ty.oid(), ty.modifier()));
            // It is NULL where both sides are, so it can be computed above an outer join that pads them.
            let value = match kind {
                JoinKind::Full => Scalar::call(Function::Coalesce, values, ty),
                JoinKind::Inner if form == Form::Plain => {
                    values.remove((is_cast(&sides[0]) && !is_cast(&sides[1])).into())
                }
                _ => values.remove(swapped.into()),
            };
            names.push(Name::new(None, column, value));
        }
        names.extend(left.names.into_iter().chain(right.names));
        if let JoinConstraint::On(test) = constraint {
            let outer = std::mem::replace(&mut self.scope().names, names.clone());
            tests =
                self.within(Clause::Row("JOIN conditions"), |binder| binder.condition(test, "JOIN/ON"))?.conjuncts();
            self.scope().names = outer;
        }
        if form == Form::AsOf {
            right.rel = self.nearest(&left.rel, right.rel, std::mem::take(&mut tests))?;
        }
        // A function of each row needs no join.
        if let (JoinKind::Inner, Rel::Project(set, columns)) = (kind, &right.rel)
            && let Rel::Unnest(unit, _, arrays) = &**set
            && unit.is_unit()
            && !right.rel.is_volatile()
        {
            let rel = left.rel.unnest(arrays.clone()).extend(columns.clone());
            let rel = self.filter(rel, Scalar::all(tests).unwrap_or(Scalar::boolean(true)))?;
            return Ok(Joined { rel: bounded(rel)?, names });
        }
        let (right, same) = self.decorrelate(right.rel, &left.rel)?;
        refuse([(!same.is_empty() && (swapped || kind == JoinKind::Full), "LATERAL with RIGHT or FULL JOIN")])?;
        let (left, right) = if swapped { (right, left.rel) } else { (left.rel, right) };
        if kind != JoinKind::Inner {
            self.scope()
                .padded
                .extend(right.ids().into_iter().chain(left.ids().into_iter().filter(|_| kind == JoinKind::Full)));
        }
        for test in tests.iter().filter(|_| kind == JoinKind::Left) {
            let compared = &test.columns() & &right.ids();
            self.scope().matched.extend(compared.into_iter().filter(|&id| rejects_nulls(test, &[id].into())));
        }
        let rel = self.join_on([left, right], kind, [tests, same].concat())?;
        Ok(Joined { rel: bounded(rel)?, names })
    }

    fn factor(&mut self, factor: &TableFactor, earlier: &[Name]) -> Result<Joined> {
        let (table, item, alias) = match factor {
            TableFactor::Table { name, alias, args, with_hints, sample, with_ordinality, partitions, .. } => {
                refuse([
                    (sample.is_some() && args.is_some(), "TABLESAMPLE of a function"),
                    (!with_hints.is_empty() || !partitions.is_empty(), "a hint on a table"),
                ])?;
                let (_, own_name, at) = self.qualified(name)?;
                let (table, item) = match args {
                    Some(args) if is_time_window(&own_name) && !with_ordinality => {
                        let windowed = self.time_windows(&own_name, &arguments(&args.args)?, alias.is_some());
                        let (table, relation) = windowed.map_err(|error| self.at(at, error))?;
                        (table, self.relation_item(&relation)?)
                    }
                    Some(args) => self.called(name, arguments(&args.args)?, alias, *with_ordinality, earlier)?,
                    None if let Some(sample) = sample => {
                        (self.sampled(name, alias.is_some(), sample)?, self.relation_item(name)?)
                    }
                    None => (self.relation(name, alias.is_some())?, self.relation_item(name)?),
                };
                (table, Some(item), alias)
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let names = if *lateral { earlier.to_vec() } else { Vec::new() };
                let outer = std::mem::replace(&mut self.scope().names, names);
                let table = self.query(subquery)?;
                self.scope().names = outer;
                (table, None, alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let Joined { rel, names } = self.joins(table_with_joins, earlier)?;
                if alias.is_none() {
                    return Ok(Joined { rel, names });
                }
                names.iter().for_each(|name| self.mention(&name.value));
                let columns =
                    names.into_iter().filter(|name| !name.merged).map(|name| (name.column, name.value.into()));
                (self.table(rel, columns.collect())?, None, alias)
            }
            TableFactor::Function { name, args, with_ordinality, alias, .. } => {
                let (table, item) = self.called(name, arguments(args)?, alias, *with_ordinality, earlier)?;
                (table, Some(item), alias)
            }
            TableFactor::UNNEST { alias, array_exprs, with_offset: false, with_ordinality, .. } => {
                let (name, arrays) = (ast::Ident::new("unnest").into(), array_exprs.iter().collect());
                let (table, item) = self.called(&name, arrays, alias, *with_ordinality, earlier)?;
                (table, Some(item), alias)
            }
            _ => return Err(unsupported("this kind of item in FROM")),
        };
        let item = match (item, alias.as_ref().map(|alias| fold(&alias.name))) {
            (Some(FromItem { kind: ItemKind::Values, .. }), Some(name)) => {
                Some(FromItem { name, kind: ItemKind::Values })
            }
            (item, alias) => alias.map(FromItem::alias).or(item),
        };
        self.note_collations(&table.rel);
        self.in_c.ctypes.make_implicit(table.vars());
        let Table { rel, columns } =
            table.renamed(alias.iter().flat_map(|alias| &alias.columns).map(|column| &column.name))?;
        let names = columns.into_iter().map(|column| Name::new(item.clone(), column.name, column.var));
        Ok(Joined { rel, names: names.collect() })
    }

    /// What a relation or a `WITH` query is called, where it has no alias.
    pub(in crate::bind) fn relation_item(&self, written: &ObjectName) -> Result<FromItem> {
        let (schema, name, _) = self.qualified(written)?;
        let schema = match schema {
            None if self.ctes.iter().any(|cte| cte.name == name) => return Ok(FromItem::alias(name)),
            _ if let Some((_, relation)) = self.stored_relation(written)? => quote_qualified(&relation.name),
            None if !is_catalogs(&name) => split(&self.own_name(written)?).0.into(),
            schema => schema.unwrap_or("pg_catalog".into()),
        };
        Ok(FromItem { name, kind: ItemKind::Relation(schema) })
    }

    pub(super) fn relation(&mut self, written: &ObjectName, has_alias: bool) -> Result<Table> {
        let (schema, name, at) = self.qualified(written)?;
        if let Some(cte) = self.ctes.iter_mut().rev().find(|cte| written.0.len() == 1 && cte.name == name) {
            // Each reference computes it anew.
            let is_reread = std::mem::replace(&mut cte.is_read, true);
            refuse([(
                is_reread && cte.table.rel.is_volatile(),
                "random() in a WITH query that is read twice, or by a recursion,",
            )])?;
            let key = key_columns(&cte.table).filter(|_| cte.is_inlined);
            let Table { rel, columns } = cte.table.clone();
            let values = columns.into_iter().map(|column| (column.name, Scalar::from(column.var).into()));
            let table = self.table(rel, values.collect())?;
            self.note_key(&table, &key.unwrap_or_default());
            return Ok(table);
        }
        let found = if self.is_stored {
            self.stored_relation(written)?
        } else {
            // As in PostgreSQL, `pg_catalog` comes before the search path.
            let found = self.find_name(schema.as_deref(), &name).filter(|_| schema.is_some() || !is_catalogs(&name));
            found.and_then(|name| self.context.catalog.find(&name))
        };
        match (schema.as_deref(), found) {
            (_, Some((_, relation))) if relation.index().is_some() => {
                Err(self.at(at, SqlState::WRONG_KIND.error(format!("\"{name}\" is an index"))))
            }
            (_, Some((_, relation))) if relation.noun() == Noun::Function => {
                Err(self.at(at, SqlState::WRONG_KIND.error(format!("\"{name}\" is a function"))))
            }
            (_, Some((_, relation))) if relation.sink.is_some() && !self.is_stored => {
                Err(self.at(at, SqlState::WRONG_KIND.error(format!("\"{name}\" is a sink"))))
            }
            (_, Some((id, relation))) => {
                self.note_followed(relation)?;
                // What a plain view reads is checked whenever that is read.
                if self.in_view || self.references.is_none() {
                    self.need(if self.in_view { Need::Materialization(id) } else { Need::on(id, Privileges::SELECT) });
                }
                let table = if let Kind::PlainView(sql) = &relation.kind {
                    self.expand(id, relation, sql)?
                } else {
                    let columns = relation.columns.iter().map(|column| (column.name.as_str(), Type::of(column)));
                    let table = self.scan(Source::Relation(id, relation.clone()), columns);
                    self.in_c.ctypes.note_stored(&table.vars(), &relation.columns);
                    self.retyped(table, relation)?
                };
                self.refer(id, relation, written, has_alias, table.vars());
                self.note_key(&table, relation.key());
                let stored = self.stored_references.iter().find(|it| it.relation == id);
                let shown = stored.map_or_else(|| shown_columns(relation), |it| it.columns.clone());
                let columns = shown.into_iter().map(|(index, name)| Output { name, ..table.columns[index].clone() });
                Ok(Table { columns: columns.collect(), rel: table.rel })
            }
            (None | Some("pg_catalog"), _) if let Some(table) = CatalogTable::named(&name) => {
                let table = if self.is_dumping() { table.dumped() } else { table };
                let table = self.scan(Source::Catalog(table), table.columns.iter().copied());
                self.in_c.ctypes.note_in_c(table.columns.iter().filter(|it| pg_catalog::has_collation(&it.name)));
                self.system_relation(table, written, has_alias)
            }
            _ if let Some(view) = pg_catalog::view(schema.as_deref().unwrap_or("pg_catalog"), &name) => {
                let table = self.apart("", |binder| binder.query(&view.query))?.renamed(&view.columns)?;
                if schema.as_deref() == Some("information_schema") {
                    self.in_c.ctypes.note_in_c(&table.columns);
                }
                self.system_relation(table, written, has_alias)
            }
            (Some("seamline"), _) if let Some(view) = SystemView::named(&name) => {
                let table = self.scan(Source::System(view), view.scanned_columns().into_iter());
                let table = match view {
                    SystemView::Sessions => self.without_others_queries(table),
                    SystemView::Views | SystemView::Unreadable => {
                        let table = self.with_revealed_errors(table)?;
                        self.without_others_values(table, "name", &["error"])
                    }
                    SystemView::Sinks => self.without_others_values(table, "name", &["error"]),
                    SystemView::Sources => {
                        self.without_others_values(table, "table_name", &["error", "rejected_example"])
                    }
                    SystemView::BackfillPartitions => self.without_others_values(table, "upstream", &["scan_position"]),
                    _ => Ok(table),
                }?;
                self.system_relation(table, written, has_alias)
            }
            _ => {
                let name = schema.map_or(name.clone(), |schema| format!("{schema}.{name}"));
                Err(self.at(at, SqlState::UNDEFINED_RELATION.error(format!("relation \"{name}\" does not exist"))))
            }
        }
    }

    /// Notes that the columns at these places, if any, are the primary key of an item.
    fn note_key(&mut self, table: &Table, key: &[usize]) {
        if !key.is_empty() {
            let vars = table.vars();
            self.scope().keys.push((key.iter().map(|&index| vars[index].id).collect(), vars));
        }
    }

    /// `seamline.sessions` as this user may see it: only an admin sees what other users run.
    fn without_others_queries(&mut self, table: Table) -> Result<Table> {
        let text = |text: &str| Scalar::literal(Type::Text, text);
        let is_admin = self.context.actor.rights(self.context.catalog)?.is_admin();
        self.needs_to_see.extend(is_admin.then_some(Need::Role(Role::Admin)));
        let user = table.columns.iter().find(|column| column.name == "user_name").expect("one of its columns").var;
        let is_own = Scalar::from(user).compare(Comparison::Equal, text(self.context.actor.login.name()));
        let shown = table.columns.into_iter().map(|Output { name, var, .. }| match &*name {
            "query" if !is_admin => (name, is_own.clone().choose(var.into(), text("<insufficient privilege>")).into()),
            _ => (name, Scalar::from(var).into()),
        });
        self.table(table.rel, shown.collect())
    }

    /// A system view whose `error` has its withheld text, where this user may read the rows that this quotes. The last two
    /// columns, which have that text and the id of the relation that fails, are left out.
    fn with_revealed_errors(&mut self, mut table: Table) -> Result<Table> {
        let [failing, withheld] = [(); 2].map(|()| Scalar::from(table.columns.pop().expect("it is scanned").var));
        let rights = self.context.actor.rights(self.context.catalog)?;
        let revealed = if rights.role >= Some(Role::Reader) {
            withheld
        } else {
            let ids = self.context.catalog.iter().map(|(id, _)| id);
            let ids = Vec::from_iter(ids.filter(|&id| rights.may_see_rows_behind(id)));
            let entries = |_: &_, _: &_| ids.iter().map(|id| (id.0.to_string(), "true".into())).collect();
            self.lookup(vec![failing], entries)?.cast(Type::Boolean).choose(withheld, Scalar::null(Type::Text))
        };
        let shown = table.columns.into_iter().map(|Output { name, var, .. }| match &*name {
            "error" => (name, revealed.clone().or_else(var.into()).into()),
            _ => (name, Scalar::from(var).into()),
        });
        self.table(table.rel, shown.collect())
    }

    /// A system view as this user may see it. The columns that may `quote` a relation's rows are NULL unless it may read the
    /// relation that the column `of` names.
    fn without_others_values(&mut self, table: Table, of: &str, quote: &[&str]) -> Result<Table> {
        let rights = self.context.actor.rights(self.context.catalog)?;
        if rights.role >= Some(Role::Reader) {
            self.needs_to_see.push(Need::Role(Role::Reader));
            return Ok(table);
        }
        let relation = table.columns.iter().find(|column| column.name == of).expect("one of its columns").var;
        let all = self.context.catalog.iter().map(|(id, it)| (Need::on(id, Privileges::SELECT), &it.name));
        let (needs, names): (Vec<_>, Vec<_>) = all.filter(|(need, _)| rights.require(need).is_ok()).unzip();
        self.needs_to_see.extend(needs);
        let entries = |_: &_, _: &_| names.iter().map(|&name| (name.clone(), "true".into())).collect();
        let is_readable = self.lookup(vec![relation.into()], entries)?;
        let shown = table.columns.into_iter().map(|Output { name, var, .. }| match quote.contains(&&*name) {
            true => (name, is_readable.clone().cast(Type::Boolean).choose(var.into(), Scalar::null(var.ty)).into()),
            false => (name, Scalar::from(var).into()),
        });
        self.table(table.rel, shown.collect())
    }

    /// A scan of `relation`, with casts of the columns that have another type upstream than they are stored in.
    fn retyped(&mut self, table: Table, relation: &Relation) -> Result<Table> {
        if relation.source.as_ref().is_none_or(|source| source.retypings.is_empty()) {
            return Ok(table);
        }
        let cast = |(index, column): (usize, Output)| {
            let ty = Type::named(relation.read_type(index, self.rebound))?;
            Ok((column.name, Scalar::from(column.var).cast(ty).into()))
        };
        let values = table.columns.into_iter().enumerate().map(cast).collect::<Result<_>>()?;
        self.table(table.rel, values)
    }

    fn scan<'n>(&mut self, source: Source, columns: impl Iterator<Item = (&'n str, Type)>) -> Table {
        let columns: Vec<_> =
            columns.map(|(name, ty)| Output { name: name.into(), var: self.ids.var(ty), untyped: None }).collect();
        let sql = if let Source::Relation(_, relation) = &source { relation.sql() } else { None };
        let in_default = sql.map(|sql| sql.in_default_collation.clone()).unwrap_or_default();
        let table =
            Table { rel: Rel::Scan(source, columns.iter().map(|column| column.var).zip(0..).collect()), columns };
        self.note_stored_collations(&table, &in_default);
        table
    }

    /// A function, whose arguments see the `earlier` items.
    fn called(
        &mut self,
        written: &ObjectName,
        list: Vec<&Expr>,
        alias: &Option<TableAlias>,
        is_numbered: bool,
        earlier: &[Name],
    ) -> Result<(Table, FromItem)> {
        let (function, name) = (self.function_name(written)?.0, self.qualified(written)?.1);
        let table = self.scoped(Clause::Row("functions in FROM"), |binder| {
            binder.scope().names = earlier.to_vec();
            binder.table_function(written, &function, list, alias, is_numbered).map_err(|error| {
                refusal_of_function(&function).filter(|_| error.state == UNDEFINED_FUNCTION).unwrap_or(error)
            })
        })?;
        let kind = if table.columns.len() == 1 { ItemKind::Values } else { ItemKind::Other };
        Ok((table, FromItem { name, kind }))
    }
}

/// The places of a table's primary key among the outputs of a query that does nothing but list columns of that table.
fn key_columns(query: &Table) -> Option<Vec<usize>> {
    let Rel::Project(input, values) = &query.rel else { return None };
    let Rel::Scan(Source::Relation(_, table), scanned) = &**input else { return None };
    let place = |&column: &usize| {
        let stored = Scalar::from(scanned.iter().find(|it| it.1 == column)?.0);
        let (var, _) = values.iter().find(|(_, value)| *value == stored)?;
        query.columns.iter().position(|output| output.var == *var)
    };
    table.key().iter().map(place).collect()
}

/// One side's column of a `USING` list, which from now on needs its table's name.
fn merge(names: &mut [Name], column: &str, side: &str) -> Result<Value> {
    let mut found = names.iter_mut().filter(|name| !name.merged && name.column == column);
    match (found.next(), found.next()) {
        (Some(name), None) => {
            name.merged = true;
            Ok(name.value.clone().into())
        }
        (None, _) => Err(SqlState::UNDEFINED_COLUMN
            .error(format!("column \"{column}\" specified in USING clause does not exist in {side} table"))),
        _ => {
            Err(AMBIGUOUS_COLUMN
                .error(format!("common column name \"{column}\" appears more than once in {side} table")))
        }
    }
}
