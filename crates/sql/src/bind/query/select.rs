//! One `SELECT`, its clauses in the order of their meaning: `FROM`, `WHERE`, groups, `HAVING`, windows, `QUALIFY`,
//! the list, `DISTINCT`.

use std::collections::BTreeSet;
use std::mem;

use seamline_core::plan::Ranking;
use seamline_core::{Result, SqlState};
use sqlparser::ast::{
    self, Distinct, Expr, OrderByExpr, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, UnaryOperator,
};
use sqlparser::tokenizer::Location;

use super::Table;
use crate::bind::columns::{Found, Name};
use crate::bind::expr::array::array_of;
use crate::bind::expr::call::arguments;
use crate::bind::expr::coerce::Value;
use crate::bind::expr::signature::undefined;
use crate::bind::expr::time::type_name;
use crate::bind::expr::{negated_literal, trim_function, unnest};
use crate::bind::{Binder, Clause, bounded};
use crate::effect::Effect;
use crate::error::{AMBIGUOUS_COLUMN, GROUPING_ERROR, INVALID_COLUMN_REFERENCE, WINDOWING_ERROR, refuse, unsupported};
use crate::parse::{Spelling, fold};
use crate::rel::{JoinKind, Rel, Sort, Window, keep};
use crate::scalar::Scalar;
use crate::value::Type;

pub type Outputs = Vec<(String, Value)>;

/// An item of a select list that is not bound yet. A `*` is one for each of its columns.
pub enum Item<'a> {
    Expr(&'a Expr),
    Column(Found),
}

impl Item<'_> {
    pub fn expr(&self) -> Option<&Expr> {
        if let Self::Expr(expr) = self { Some(unnest(expr)) } else { None }
    }
}

impl Binder<'_> {
    /// Also binds the query's `ORDER BY`, which sees what the list sees. The result has the columns that it needs.
    pub(in crate::bind) fn select(&mut self, select: &Select, order: &[OrderByExpr]) -> Result<(Table, Vec<Sort>)> {
        refuse([(select.into.is_some(), "SELECT INTO"), (!select.lateral_views.is_empty(), "LATERAL VIEW")])?;
        self.scoped(Clause::Select, |binder| binder.clauses(select, order))
    }

    fn clauses(&mut self, select: &Select, order: &[OrderByExpr]) -> Result<(Table, Vec<Sort>)> {
        let mut rel = self.from(&select.from)?;
        if let Some(test) = &select.selection {
            let test = self.within(Clause::Row("WHERE"), |binder| binder.condition(test, "WHERE"))?;
            rel = self.filter(rel, test)?;
        }
        self.name_windows(&select.named_window)?;
        let mut list = Vec::new();
        select.projection.iter().try_for_each(|item| self.list_item(item, &mut list))?;
        self.scope().has_plain_numerics = super::group::needs_plain_numerics(select, order);
        let grouping = self.grouping(&select.group_by, &rel, &list)?;
        let (mut outputs, mut series) = (Vec::new(), None);
        let is_outermost = self.outermost_select == Some(select.select_token.0.span.start);
        for (place, (name, item)) in list.iter().enumerate() {
            let value = match self.scope().key_listed_at(place) {
                Some(key) => key.into(),
                None if is_outermost && let Some(arguments) = self.effect_item(item, place)? => arguments.into(),
                None => self.item_or_series(item, &mut series)?,
            };
            outputs.push((name.clone(), value));
        }
        let having = select
            .having
            .as_ref()
            .map(|test| self.within(Clause::Grouped("HAVING"), |binder| binder.condition(test, "HAVING")));
        let mut having = having.transpose()?;
        let mut qualify =
            select.qualify.as_ref().map(|test| self.qualify(test, &outputs, series.as_ref())).transpose()?;
        let order = order.iter().map(|item| self.sort_by_output(item, &list, &outputs));
        let mut order: Vec<_> = order.collect::<Result<_>>()?;
        let distinct_on = if let Some(Distinct::On(keys)) = &select.distinct { keys.as_slice() } else { &[] };
        let distinct_on = distinct_on.iter().map(|key| {
            let key = self.output_or_expr(key, &list, &outputs, "DISTINCT ON")?;
            self.check_key(&key)?;
            self.guard_as_in(&order, key).equality_key()
        });
        let mut distinct_on: Vec<_> = distinct_on.collect::<Result<_>>()?;
        if select.distinct.is_some() {
            let typed =
                outputs.iter_mut().filter_map(|(_, it)| if let Value::Typed(it) = it { Some(it) } else { None });
            typed.for_each(|value| *value = self.guard_as_in(&order, value.clone()));
        }

        let scope = self.scope();
        let is_grouped =
            grouping.is_some() || having.is_some() || !scope.aggregates.is_empty() || !scope.groupings.is_empty();
        refuse([
            (series.is_some() && grouping.is_some(), "generate_series in the list of a query with GROUP BY"),
            (!scope.sets.is_empty() && is_grouped, "a set-returning function in the list of a grouped query"),
            (!scope.sets.is_empty() && series.is_some(), "generate_series beside another set-returning function"),
            (outputs.is_empty() && select.distinct.is_some(), "DISTINCT without columns"),
        ])?;
        if is_grouped {
            let typed = outputs
                .iter_mut()
                .filter_map(|(_, value)| if let Value::Typed(scalar) = value { Some(scalar) } else { None });
            let above = typed
                .chain(&mut having)
                .chain(&mut qualify)
                .chain(order.iter_mut().map(|sort| &mut sort.key))
                .chain(&mut distinct_on);
            rel = self.group(rel, grouping, above.collect())?;
        }
        if let Some(test) = having {
            rel = self.filter(rel, test)?;
        }
        let (mut windows, mut inner_order) = (mem::take(&mut self.scope().windows), None);
        for (_, window) in windows.iter_mut().filter(|(_, window)| window.order.is_empty() && window.goes_row_by_row())
        {
            window.order = inner_order.get_or_insert_with(|| rel.expose_order(&mut self.ids)).clone();
        }
        let operands = windows.iter_mut().flat_map(|(_, window)| window.operands()).map(|operand| &*operand);
        rel = bounded(self.attach(rel, operands)?.windows(windows))?;
        if let Some(test) = qualify {
            rel = self.filter(rel, test)?;
        }
        let leading = order.iter().take_while(|sort| distinct_on.contains(&sort.key)).count();
        if leading < order.len() && distinct_on.iter().any(|key| order[..leading].iter().all(|sort| sort.key != *key)) {
            return Err(INVALID_COLUMN_REFERENCE
                .error("SELECT DISTINCT ON expressions must match initial ORDER BY expressions"));
        }
        // PostgreSQL calls set-returning functions after an ORDER BY that doesn't read them, and so after DISTINCT ON.
        let expanded = self.scope().sets.iter().map(|set| set.0.id).chain(series.iter().flat_map(Rel::ids));
        let expanded = BTreeSet::from_iter(expanded);
        let keys = Vec::from_iter(order.iter().map(|sort| &sort.key).chain(&distinct_on));
        let is_plain = |key: &&Scalar| key.columns().is_disjoint(&expanded) && !key.is_volatile();
        if !expanded.is_empty() && !order.is_empty() && !distinct_on.is_empty() && keys.iter().all(is_plain) {
            rel = self.attach(rel, keys)?;
            rel = self.first_of_each(rel, mem::take(&mut distinct_on), &order);
        }
        if let sets @ [_, ..] = mem::take(&mut self.scope().sets).as_slice() {
            rel = self.attach(rel, sets.iter().map(|set| &set.1))?.unnest(sets.to_vec());
        }
        if let Some(series) = series {
            rel = rel.join(JoinKind::Inner, series, Vec::new());
        }
        let is_distinct = matches!(select.distinct, Some(Distinct::Distinct));
        self.project(rel, outputs, order, is_distinct, distinct_on)
    }

    /// The test of `QUALIFY`. It may name the `outputs`, but an input's column hides one of those.
    fn qualify(&mut self, test: &Expr, outputs: &Outputs, series: Option<&Rel>) -> Result<Scalar> {
        let names = &mut self.scope().names;
        let inputs = names.len();
        for (name, value) in outputs {
            if names[..inputs].iter().all(|input| input.column != *name) {
                names.push(Name::new(None, name.clone(), value.clone().settle()));
            }
        }
        let listed_subqueries = Vec::from_iter(self.scope().subqueries.iter().flat_map(|it| it.rel.ids()));
        let listed_aggregates = self.scope().aggregates.len();
        let test = self.condition(test, "QUALIFY")?;
        let scope = self.scope();
        scope.names.truncate(inputs);
        if scope.windows.is_empty() {
            return Err(WINDOWING_ERROR.error("QUALIFY needs a window function, in it or in the select list"));
        }

        // By way of an output's name, a call could read what is computed after it.
        let reads = |value: &Scalar, ids: &BTreeSet<_>| !value.columns().is_disjoint(ids);
        let mut later =
            BTreeSet::from_iter(scope.sets.iter().map(|it| it.0.id).chain(series.iter().flat_map(|it| it.ids())));
        refuse([(reads(&test, &later), "a set-returning function in QUALIFY")])?;
        later.extend(scope.windows.iter().map(|it| it.0.id));
        if scope.windows.iter_mut().flat_map(|it| it.1.operands()).any(|it| reads(it, &later)) {
            return Err(WINDOWING_ERROR.error("a window function can't read a window function or a set"));
        }
        later.extend(scope.aggregates.iter().map(|it| it.0.id).chain(scope.groupings.iter().map(|it| it.0.id)));
        later.extend(scope.group_keys.iter().filter(|key| key.value.as_var() != Some(key.var)).map(|key| key.var.id));
        later.extend(listed_subqueries);
        if scope.aggregates[listed_aggregates..].iter_mut().flat_map(|it| it.1.operands()).any(|it| reads(it, &later)) {
            return Err(GROUPING_ERROR.error("an aggregate in QUALIFY can't read a column of the select list"));
        }
        let mut calls = Vec::new();
        test.list_volatile_calls(&mut calls);
        let mut listed = Vec::new();
        outputs.iter().for_each(|(_, value)| value.clone().settle().list_volatile_calls(&mut listed));
        refuse([(calls.iter().any(|it| listed.contains(it)), "a random column of the select list in QUALIFY")])?;
        Ok(test)
    }

    /// Computes the list and the keys of the order, and drops duplicates.
    fn project(
        &mut self,
        rel: Rel,
        mut outputs: Outputs,
        mut order: Vec<Sort>,
        is_distinct: bool,
        mut distinct_on: Vec<Scalar>,
    ) -> Result<(Table, Vec<Sort>)> {
        let (width, mut places) = (outputs.len(), Vec::new());
        for key in order.iter().map(|sort| &sort.key).chain(&distinct_on) {
            places.push(outputs.iter().position(|(_, value)| value.clone().settle().key() == *key).unwrap_or_else(
                || {
                    outputs.push((String::new(), key.clone().into()));
                    outputs.len() - 1
                },
            ));
        }
        if is_distinct && outputs.len() > width {
            return Err(
                INVALID_COLUMN_REFERENCE.error("for SELECT DISTINCT, ORDER BY expressions must appear in select list")
            );
        }
        let mut table = self.table(rel, outputs)?;
        let vars = table.vars();
        for (key, place) in order.iter_mut().map(|sort| &mut sort.key).chain(&mut distinct_on).zip(places) {
            *key = Scalar::from(vars[place]).key();
        }
        table.columns.truncate(width);
        if is_distinct {
            self.check_distinct(&table.rel, &vars)?;
            table.rel = table.rel.group(&mut self.ids, keep(vars), Vec::new());
        } else if !distinct_on.is_empty() {
            table.rel = self.first_of_each(table.rel, distinct_on, &order);
        }
        Ok((table, order))
    }

    /// `DISTINCT ON`: of the rows that agree in `keys`, the first in this order.
    fn first_of_each(&mut self, rel: Rel, keys: Vec<Scalar>, order: &[Sort]) -> Rel {
        let order = order.iter().skip_while(|sort| keys.contains(&sort.key)).cloned().collect();
        rel.ranked(self.ids.var(Type::BigInt), Window::rank(Ranking::RowNumber, keys, order), 0, Some(1))
    }

    /// The arguments of the `item` at this place in the list, if it is a call with a side effect.
    fn effect_item(&mut self, item: &Item, place: usize) -> Result<Option<Scalar>> {
        let Item::Expr(Expr::Function(call)) = item else { return Ok(None) };
        let name = self.function_name(&call.name)?.0;
        let (Some(effect), ast::FunctionArguments::List(list)) = (Effect::named(&name), &call.args) else {
            return Ok(None);
        };
        let (given, types) = (self.exprs(arguments(&list.args)?)?, effect.argument_types());
        if given.len() != types.len() || call.over.is_some() || call.filter.is_some() {
            return Err(undefined(&name, &given));
        }
        let texts = given.iter().zip(types).map(|(value, &ty)| Ok(self.argument(&name, value, ty)?.cast(Type::Text)));
        let array = array_of(texts.collect::<Result<_>>()?, Type::Text)?;
        self.effects.push((place, effect));
        Ok(Some(array))
    }

    /// Binds an item of a list that has no groups.
    pub(in crate::bind) fn select_item(
        &mut self,
        item: &SelectItem,
        outputs: &mut Outputs,
        series: &mut Option<Rel>,
    ) -> Result<()> {
        let mut list = Vec::new();
        self.list_item(item, &mut list)?;
        for (name, item) in list {
            outputs.push((name, self.item_or_series(&item, series)?));
        }
        Ok(())
    }

    /// Adds an item to a `list`, with the name of its column.
    fn list_item<'e>(&mut self, item: &'e SelectItem, list: &mut Vec<(String, Item<'e>)>) -> Result<()> {
        let column =
            |level, name: &Name| (name.column.clone(), Item::Column(Found { level, value: name.value.clone() }));
        match item {
            SelectItem::UnnamedExpr(expr) => {
                list.push((column_name(expr).map_or("?column?".into(), |name| name.0), Item::Expr(expr)))
            }
            SelectItem::ExprWithAlias { expr, alias } => list.push((fold(alias), Item::Expr(expr))),
            SelectItem::Wildcard(_) if self.scope().names.is_empty() => {
                return Err(SqlState::SYNTAX_ERROR.error("SELECT * with no tables specified is not valid"));
            }
            SelectItem::Wildcard(_) => {
                let level = self.scopes.len() - 1;
                list.extend(self.scope().names.iter().filter(|name| !name.merged).map(|name| column(level, name)));
            }
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                let (level, item) = self.find_item(table)?;
                list.extend(
                    self.scopes[level].names.iter().filter(|name| name.is_of(&item)).map(|name| column(level, name)),
                );
            }
            _ => return Err(unsupported("this kind of item in a select list")),
        }
        Ok(())
    }

    pub(super) fn item(&mut self, item: &Item) -> Result<Value> {
        match item {
            Item::Expr(expr) => self.expr(expr),
            Item::Column(column) => Ok(self.read(column.clone()).into()),
        }
    }

    /// An item's value. The first call of `generate_series` on constants leaves its rows in `series`.
    fn item_or_series(&mut self, item: &Item, series: &mut Option<Rel>) -> Result<Value> {
        if let Item::Expr(Expr::Function(call)) = item
            && let ast::Function { name, args: ast::FunctionArguments::List(list), over: None, .. } = call
            && series.is_none()
            && self.function_name(name)?.0 == "generate_series"
            && let ends = self.exprs(arguments(&list.args)?)?
            && let Some((rel, value)) = self.series(ends)?
        {
            *series = Some(rel);
            return Ok(value.into());
        }
        self.item(item)
    }

    /// The indices of the items of the `list` that `expr`, in this `clause`, refers to by number or by name.
    pub(super) fn places_in_list<T>(&self, expr: &Expr, list: &[(String, T)], clause: &str) -> Result<Vec<usize>> {
        let (at, number) = match unnest(expr) {
            Expr::Identifier(name) => {
                return Ok((0..list.len()).filter(|&place| list[place].0 == fold(name)).collect());
            }
            Expr::Value(literal) if !matches!(literal.value, ast::Value::Placeholder(_)) => {
                (literal.span.start, literal.value.to_string())
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } if let Some(number) = negated_literal(expr) => {
                (Location::empty(), number)
            }
            _ => return Ok(Vec::new()),
        };
        let error = match number.parse::<i32>() {
            Ok(position) if (1..=list.len() as i32).contains(&position) => return Ok(vec![position as usize - 1]),
            Ok(position) => {
                INVALID_COLUMN_REFERENCE.error(format!("{clause} position {position} is not in select list"))
            }
            Err(_) => SqlState::SYNTAX_ERROR.error(format!("non-integer constant in {clause}")),
        };
        Err(self.at(at, error))
    }

    /// The one value of all the items that `name` refers to.
    pub(super) fn one_of(&self, mut values: Vec<Scalar>, name: &Expr, clause: &str) -> Result<Scalar> {
        match unnest(name) {
            Expr::Identifier(name) if values.iter().any(|other| *other != values[0]) => {
                Err(self
                    .at(name.span.start, AMBIGUOUS_COLUMN.error(format!("{clause} \"{}\" is ambiguous", fold(name)))))
            }
            _ => Ok(values.swap_remove(0)),
        }
    }

    /// An item of a `clause` that may refer to the `outputs` by number or by name, or repeat one of the `list` that they are of.
    pub(super) fn output_or_expr(
        &mut self,
        expr: &Expr,
        list: &[(String, Item)],
        outputs: &Outputs,
        clause: &str,
    ) -> Result<Scalar> {
        let value = |place: usize| outputs[place].1.clone().settle();
        if let places @ [_, ..] = &self.places_in_list(expr, outputs, clause)?[..] {
            return self.one_of(places.iter().copied().map(value).collect(), expr, clause);
        }
        let spelling = Spelling::of(unnest(expr));
        if let Some(place) = list.iter().position(|(_, item)| item.expr().is_some_and(|item| spelling.is(item))) {
            return self.refer_by_repeat(unnest(expr)).map(|()| value(place));
        }
        let own = self.scalar(expr)?;
        Ok((0..outputs.len()).map(value).find(|output| output.is_written_like(&own)).unwrap_or(own))
    }
}

/// The name that PostgreSQL gives an expression's column, and whether a cast or a `CASE` around it would keep it.
fn column_name(expr: &Expr) -> Option<(String, bool)> {
    let firm = |name: &str| Some((name.to_owned(), true));
    let weak = |inner: Option<&Expr>, name: &str| {
        inner.and_then(column_name).filter(|inner| inner.1).or(Some((name.into(), false)))
    };
    match unnest(expr) {
        Expr::Identifier(name) => firm(&fold(name)),
        Expr::CompoundIdentifier(parts) => firm(&fold(parts.last()?)),
        Expr::Function(function) => firm(&fold(function.name.0.last()?.as_ident()?)),
        Expr::Cast { expr, data_type, .. } => weak(Some(expr), type_name(data_type)?),
        Expr::TypedString(typed) => weak(None, type_name(&typed.data_type)?),
        Expr::Array(_) => firm("array"),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain
                .iter()
                .rev()
                .find_map(|step| if let ast::AccessExpr::Dot(field) = step { Some(field) } else { None });
            column_name(field.unwrap_or(root))
        }
        Expr::Interval(_) => weak(None, "interval"),
        Expr::Case { else_result, .. } => weak(else_result.as_deref(), "case"),
        Expr::Collate { expr, .. } => column_name(expr),
        Expr::Exists { negated: false, .. } => firm("exists"),
        Expr::BinaryOp { op: ast::BinaryOperator::Overlaps, .. } => firm("overlaps"),
        Expr::Extract { .. } => firm("extract"),
        Expr::Ceil { .. } => firm("ceil"),
        Expr::Floor { .. } => firm("floor"),
        Expr::Overlay { .. } => firm("overlay"),
        Expr::Position { .. } => firm("position"),
        Expr::AtTimeZone { .. } => firm("timezone"),
        Expr::Substring { shorthand, .. } => firm(if *shorthand { "substr" } else { "substring" }),
        Expr::Trim { trim_where, .. } => firm(trim_function(trim_where)),
        Expr::Subquery(query) => {
            let mut body = &*query.body;
            while let SetExpr::SetOperation { left, .. } = body {
                body = left;
            }
            match body.as_select()?.projection.first()? {
                SelectItem::ExprWithAlias { alias, .. } => firm(&fold(alias)),
                SelectItem::UnnamedExpr(expr) => firm(&column_name(expr).map_or("?column?".into(), |name| name.0)),
                _ => None,
            }
        }
        _ => None,
    }
}
