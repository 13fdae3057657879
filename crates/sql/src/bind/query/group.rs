//! `GROUP BY`, with `ROLLUP`, `CUBE` and `GROUPING SETS`.
//!
//! The keys are bound before all that is computed from the groups. From then on, an expression that *is written* as a key
//! is that key's column. So neither what the binder adds to an expression nor what it folds away decides which key is meant.
//!
//! Several sets are a union of groupings. Where the aggregates allow, the rows are grouped once, by all keys, and each
//! set only adds those groups up; in a view, the groups of the next larger set, which are fewer.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::mem;
use std::ops::ControlFlow;

use seamline_core::plan::Ranking;
use seamline_core::{Error, Result};
use sqlparser::ast::{self, Expr, GroupByExpr, visit_expressions};

use super::select::Item;
use crate::bind::expr::call::{Call, arguments};
use crate::bind::expr::function::is_changing;
use crate::bind::expr::{sql_type, unnest};
use crate::bind::{Binder, Clause, Name, Scope, bounded};
use crate::error::{GROUPING_ERROR, refuse, too_complex, unsupported};
use crate::parse::{Spelling, fold};
use crate::rel::{Aggregate, JoinKind, Rel, Window, keep};
use crate::scalar::{Comparison, Fold, Function, Id, Node, Scalar, Var, WindowFunction};
use crate::value::Type;

const MAX_SETS: usize = 256;
/// The most operators between the finest groups and those that a set adds up: three for each set between. Every set has
/// its own copy of them, and the coarse sets have too few groups to be worth more.
const MAX_ROLL_UP_OPERATORS: usize = 9;

/// Some keys, by their indices.
type Set = BTreeSet<usize>;

/// What a `SELECT` is grouped by: sets of its scope's keys.
pub struct Grouping(Vec<Set>);

/// A key of `GROUP BY`.
#[derive(Clone)]
pub struct Key {
    /// Its column above the groups. A plain column keeps its id, so whatever reads it, subqueries included, needs no change.
    pub var: Var,
    pub value: Scalar,
    /// What it is bound as above the groups, where parts of it may be other keys.
    repeated: Scalar,
    /// Whether it is the same in any statement. `current_date` is not, though a read binds it as a literal.
    is_constant: bool,
    /// Whether some set lacks it, though other keys would do to compute it.
    is_derived: bool,
    /// Whether an earlier key has its value, in other words.
    is_synonym: bool,
    /// None for a column of a `*`.
    spelling: Option<Spelling>,
    /// The index of the item of the select list that it is. Two items are two keys, though their values be the same.
    place: Option<usize>,
}

/// What keys may refer to.
struct Sources<'a> {
    input: Vec<Var>,
    list: &'a [(String, Item<'a>)],
    spellings: Vec<Option<Spelling>>,
    /// The expression of each key so far that has one, with the key's index.
    written: Vec<(usize, &'a Expr)>,
    /// Whether two keys have one value in different words, as `a` and `+a` do, and can't be kept apart as PostgreSQL would.
    has_synonyms: bool,
}

impl Scope {
    /// The keys that an expression in the current clause may repeat, and that are not columns as they stand. As in PostgreSQL,
    /// a constant repeats nothing.
    fn computed_keys(&self) -> impl Iterator<Item = &Key> {
        let keys = if let Clause::Row(_) = self.clause { &[][..] } else { &self.group_keys };
        keys.iter().filter(|key| !key.is_constant && key.value.as_var() != Some(key.var))
    }

    /// The key that `expr` is, of those that only their words tell: a subquery gets new ids each time that it is bound.
    pub(in crate::bind) fn key_spelt_as(&self, expr: &Expr) -> Result<Option<Scalar>> {
        let keys = || {
            self.computed_keys().filter_map(|key| {
                Some((key.var, key.spelling.as_ref().filter(|it| key.is_synonym || it.has_subquery())?))
            })
        };
        match keys().find(|(_, spelling)| spelling.is(expr)) {
            None if keys().any(|(_, spelling)| spelling.resembles(expr)) => {
                Err(unsupported("repeating this key of GROUP BY with other qualifiers or parentheses"))
            }
            found => Ok(found.map(|(var, _)| var.into())),
        }
    }

    /// Whether the current clause has [plain numerics](Self::has_plain_numerics).
    pub(in crate::bind) fn wants_plain_numerics(&self) -> bool {
        self.has_plain_numerics && !matches!(self.clause, Clause::Row(clause) if clause != "GROUP BY")
    }

    /// The value of an expression that was written, or the key that has the same.
    pub(in crate::bind) fn as_key(&self, value: Scalar) -> Scalar {
        self.key_like(&value).map_or(value, |key| key.var.into())
    }

    fn key_like(&self, value: &Scalar) -> Option<&Key> {
        let is_key = value.as_var().is_some_and(|var| self.is_key(var));
        self.computed_keys().find(|key| !is_key && key.repeated.is_written_like(value))
    }

    /// Refuses an `expr` that has the `value` of a derived key in other words, such as the `CASE` that a `nullif` is short for.
    /// Whether it is NULL with the key would depend on which words PostgreSQL takes for the same. All ways to cast are.
    pub(in crate::bind) fn check_spelling(&self, expr: &Expr, value: &Scalar) -> Result<()> {
        let is_key = value.as_var().is_some_and(|var| self.is_key(var));
        let mut keys = self.computed_keys().filter(|key| key.is_derived && !is_key);
        let differs = !matches!(value.node, Node::Call(Function::Cast, _))
            && keys.any(|key| {
                push_down_nots(&key.repeated).is_written_like(&push_down_nots(value))
                    && key.spelling.as_ref().is_some_and(|own| !is_spelt_alike(own, &Spelling::of(expr), value))
            });
        refuse([(differs, "repeating in other words a key of grouping sets that is computed from their other keys")])
    }

    pub(in crate::bind) fn has_array_key(&self) -> bool {
        self.computed_keys().any(|key| key.var.ty.element().is_some())
    }

    /// The key that is the item at this index of the select list.
    pub(in crate::bind) fn key_listed_at(&self, place: usize) -> Option<Scalar> {
        self.group_keys.iter().find(|key| key.place == Some(place)).map(|key| key.var.into())
    }

    fn is_key(&self, var: Var) -> bool {
        self.group_keys.iter().any(|key| key.var == var)
    }
}

/// Whether PostgreSQL takes two spellings of one `value` for the same. Where a number meets a `numeric` or a `float8`, it adds the cast
/// that one of them may have; but for a `real`, which has operators of its own.
fn is_spelt_alike(one: &Spelling, other: &Spelling, value: &Scalar) -> bool {
    let is_word = |word: &&str| !["::", "cast", "numeric", "decimal", "float8", "double", "precision"].contains(word);
    one.has_words_of(other)
        || !value.has_part(&|part| part.ty == Type::Real)
            && one.essentials().filter(is_word).eq(other.essentials().filter(is_word))
}

/// Whether a `SELECT` with this `order` has grouping sets, and a cast to `numeric` that elsewhere in it may be implicit.
pub(super) fn needs_plain_numerics(select: &ast::Select, order: &[ast::OrderByExpr]) -> bool {
    let GroupByExpr::Expressions(items, _) = &select.group_by else { return false };
    let stop_if = |is_found| if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let at_sets = |expr: &Expr| stop_if(matches!(expr, Expr::Function(call) if names_sets(&call.name)));
    let at_cast = |expr: &Expr| {
        stop_if(matches!(expr, Expr::Cast { data_type, .. } if sql_type(data_type).is_ok_and(|it| it == Type::Numeric)))
    };
    visit_expressions(items, at_sets).is_break()
        && (visit_expressions(select, at_cast).is_break()
            || order.iter().any(|it| visit_expressions(it, at_cast).is_break()))
}

/// Whether this is the name of `ROLLUP`, `CUBE` or `GROUPING SETS`, which the parser is given as calls.
fn names_sets(name: &ast::ObjectName) -> bool {
    matches!(name.to_string().to_ascii_lowercase().as_str(), "rollup" | "cube" | "grouping sets")
}

/// The same value without its comparisons with `true` and `false`, and with each `NOT` taken into what it negates.
/// PostgreSQL's planner does so before it looks for keys.
fn push_down_nots(value: &Scalar) -> Scalar {
    let Node::Call(function, arguments) = &value.node else { return value.clone() };
    let arguments = Vec::from_iter(arguments.iter().map(push_down_nots));
    let truth = |side: &Scalar| [true, false].into_iter().find(|&truth| *side == Scalar::boolean(truth));
    match (*function, &arguments[..]) {
        (Function::Not, [test]) => negation(test),
        (Function::Compare(comparison @ (Comparison::Equal | Comparison::NotEqual)), [a, b])
            if let Some((test, truth)) = truth(b).map(|it| (a, it)).or(truth(a).map(|it| (b, it))) =>
        {
            if truth == (comparison == Comparison::Equal) { test.clone() } else { negation(test) }
        }
        _ => Scalar { ty: value.ty, node: Node::Call(*function, arguments) },
    }
}

fn negation(test: &Scalar) -> Scalar {
    match &test.node {
        Node::Call(Function::Not, operand) => operand[0].clone(),
        Node::Call(Function::And, tests) => Scalar::test(Function::Or, tests.iter().map(negation).collect()),
        Node::Call(Function::Or, tests) => Scalar::test(Function::And, tests.iter().map(negation).collect()),
        Node::Call(Function::Compare(comparison), sides) if *comparison != Comparison::Same => {
            Scalar::test(Function::Compare(comparison.opposite()), sides.clone())
        }
        _ => test.clone().not(),
    }
}

fn product(left: &[Set], right: &[Set]) -> Result<Vec<Set>> {
    let sets = Vec::from_iter(left.iter().flat_map(|a| right.iter().map(move |b| a | b)).take(MAX_SETS + 1));
    if sets.len() > MAX_SETS { Err(too_complex()) } else { Ok(sets) }
}

impl Binder<'_> {
    /// Brings the keys into scope. None if there is no `GROUP BY`.
    pub(in crate::bind) fn grouping(
        &mut self,
        group_by: &GroupByExpr,
        input: &Rel,
        list: &[(String, Item)],
    ) -> Result<Option<Grouping>> {
        match group_by {
            GroupByExpr::Expressions(items, _) if items.is_empty() => Ok(None),
            GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => {
                let spellings = list.iter().map(|(_, item)| item.expr().map(Spelling::of)).collect();
                let mut sources =
                    Sources { input: input.columns(), list, spellings, written: Vec::new(), has_synonyms: false };
                let sets = self.within(Clause::Row("GROUP BY"), |binder| binder.sets_of_all(items, &mut sources))?;
                refuse([(
                    sources.has_synonyms && sets.len() > 1,
                    "writing one value in two ways among the keys of grouping sets",
                )])?;
                self.find_keys_in_keys(sources.written)?;
                let keys = &mut self.scope().group_keys;
                let ids = BTreeSet::from_iter(keys.iter().map(|key| key.var.id));
                for (index, key) in keys.iter_mut().enumerate() {
                    key.is_derived =
                        key.repeated.columns().is_subset(&ids) && sets.iter().any(|set| !set.contains(&index));
                }
                let has_computed_keys = self.scope().computed_keys().next().is_some();
                self.scope().has_plain_numerics &= has_computed_keys;
                Ok(Some(Grouping(sets)))
            }
            _ => Err(unsupported("this form of GROUP BY")),
        }
    }

    /// Binds the keys that are `written` as they would be above the groups, each after those that could be its parts.
    fn find_keys_in_keys(&mut self, mut written: Vec<(usize, &Expr)>) -> Result<()> {
        let keys = &self.scope().group_keys;
        let spelling = |index: usize| keys[index].spelling.as_ref().expect("an expression");
        written.retain(|&(index, _)| {
            keys[index].value.as_var() != Some(keys[index].var) && !spelling(index).has_subquery()
        });
        written.sort_by_cached_key(|&(index, _)| spelling(index).essentials().count());
        for (index, expr) in written.into_iter().filter(|(_, expr)| !matches!(expr, Expr::Value(_))) {
            let repeated = self.compound(expr)?;
            let key = &mut self.scope().group_keys[index];
            if repeated.as_var() != Some(key.var) {
                key.repeated = repeated;
            }
        }
        Ok(())
    }

    /// Each way to take a set from every item.
    fn sets_of_all<'e>(&mut self, items: &'e [Expr], sources: &mut Sources<'e>) -> Result<Vec<Set>> {
        let times = |sets: Vec<_>, item| product(&sets, &self.deeper(|binder| binder.sets(item, sources))?);
        items.iter().try_fold(vec![Set::new()], times)
    }

    fn sets<'e>(&mut self, item: &'e Expr, sources: &mut Sources<'e>) -> Result<Vec<Set>> {
        let (name, elements) = match unnest(item) {
            Expr::Tuple(items) => return self.sets_of_all(items, sources),
            Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
                if names_sets(name) =>
            {
                (name.to_string().to_ascii_lowercase(), arguments(&list.args)?)
            }
            key => return Ok(vec![Set::from([self.group_key(key, sources)?])]),
        };
        let sets = elements.into_iter().map(|element| self.sets_of_all(std::slice::from_ref(element), sources));
        let sets = sets.collect::<Result<Vec<_>>>()?.concat();
        match name.as_str() {
            "rollup" => Ok((0..=sets.len()).map(|count| sets[..count].iter().flatten().copied().collect()).collect()),
            "cube" => sets.into_iter().try_fold(vec![Set::new()], |all, set| product(&all, &[set, Set::new()])),
            _ => Ok(sets),
        }
    }

    /// The index of the key that is written as `expr`, which is added to the scope if it is new.
    fn group_key<'e>(&mut self, expr: &'e Expr, sources: &mut Sources<'e>) -> Result<usize> {
        let &mut Sources { ref input, list, ref spellings, ref mut written, ref mut has_synonyms } = sources;
        // Here, unlike in ORDER BY, an input's column hides the list's.
        let is_input =
            matches!(expr, Expr::Identifier(name) if self.scope().names.iter().any(|own| own.column == fold(name)));
        let places = if is_input { Vec::new() } else { self.places_in_list(expr, list, "GROUP BY")? };
        let (value, spelling, place) = match places.first() {
            Some(&place) => {
                let values = places.iter().map(|&place| Ok(self.item(&list[place].1)?.settle()));
                let values = values.collect::<Result<_>>()?;
                (self.one_of(values, expr, "GROUP BY")?, spellings[place].clone(), Some(place))
            }
            None => {
                let (value, spelling) = (self.scalar(expr)?, Some(Spelling::of(expr)));
                let is_idle_cast =
                    matches!(expr, Expr::Cast { .. }) && value.as_var().is_some_and(|var| input.contains(&var));
                let place = spellings.iter().position(|other| *other == spelling && !is_idle_cast);
                place.and_then(|place| list[place].1.expr()).map(|item| self.refer_by_repeat(item)).transpose()?;
                (value, spelling, place)
            }
        };
        value.clone().equality_key()?;
        self.check_key(&value)?;
        let is_same = |key: &Key| match key.place.zip(place) {
            Some((own, other)) => own == other,
            None => key.value.is_written_like(&value) || spelling.is_some() && key.spelling == spelling,
        };
        let keys = &mut self.scope().group_keys;
        let is_cast = matches!(unnest(expr), Expr::Cast { .. });
        let is_synonym = |key: &Key| {
            let has_other_words =
                key.spelling.as_ref().zip(spelling.as_ref()).is_some_and(|(a, b)| !is_spelt_alike(a, b, &value));
            has_other_words && !key.is_constant && push_down_nots(&key.value).is_written_like(&push_down_nots(&value))
        };
        let is_synonym = !is_cast && keys.iter().any(is_synonym);
        let is_column = spelling.as_ref().is_some_and(|own| own.essentials().count() == 1);
        // Only an item of the list can be kept apart from an earlier key, and a column can't be told by its words alone.
        *has_synonyms |= is_synonym && (is_column || keys.iter().any(is_same));
        if let Some(index) = keys.iter().position(is_same) {
            keys[index].place = keys[index].place.or(place);
            return Ok(index);
        }
        let plain = value.as_var().filter(|var| input.contains(var) && !self.scope().is_key(*var));
        let var = plain.unwrap_or_else(|| self.ids.var(value.ty));
        let is_constant =
            value.as_literal().is_some() && !spelling.iter().flat_map(Spelling::essentials).any(is_changing);
        let index = self.scope().group_keys.len();
        let key =
            Key { var, repeated: value.clone(), value, is_constant, is_derived: false, is_synonym, spelling, place };
        self.scope().group_keys.push(key);
        written.extend(places.first().map_or(Some(expr), |&place| list[place].1.expr()).map(|expr| (index, expr)));
        Ok(index)
    }

    /// `GROUPING(...)`: a bit for each argument, which is set if a row's set lacks it.
    pub(in crate::bind) fn grouping_bits(&mut self, call: &Call) -> Result<Scalar> {
        if call.arguments.len() > 31 {
            return Err(too_complex());
        }
        let keys = self.of_own_rows("grouping operations", |binder| {
            call.arguments.iter().map(|key| binder.scalar(key)).collect::<Result<Vec<_>>>()
        })?;
        if let Some((known, _)) = self.scope().groupings.iter().find(|known| known.1 == keys) {
            return Ok((*known).into());
        }
        let var = self.ids.var(Type::Int);
        self.scope().groupings.push((var, keys));
        Ok(var.into())
    }

    /// Groups `rel`, for the expressions `above` the groups.
    pub(in crate::bind) fn group(
        &mut self,
        mut rel: Rel,
        grouping: Option<Grouping>,
        above: Vec<&mut Scalar>,
    ) -> Result<Rel> {
        let Grouping(mut sets) = grouping.unwrap_or(Grouping(vec![Set::new()]));
        let mut keys =
            Vec::from_iter(mem::take(&mut self.scope().group_keys).into_iter().map(|key| (key.var, key.value)));
        let (input, mut aggregates) = (rel.ids(), mem::take(&mut self.scope().aggregates));
        // All share one order, and so break its ties alike.
        let mut inner_order = None;
        for (_, aggregate) in &mut aggregates {
            if aggregate.function == Fold::Concatenate && aggregate.order.is_empty() {
                aggregate.order = inner_order.get_or_insert_with(|| rel.expose_order(&mut self.ids)).clone();
            }
        }
        let operands = aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.operands()).map(|operand| &*operand);
        let rel = self.attach(rel, keys.iter().map(|key| &key.1).chain(operands))?;
        let is_in_all = |index: &usize| sets.iter().all(|set| set.contains(index));
        let in_all = BTreeSet::from_iter((0..keys.len()).filter(is_in_all).map(|index| keys[index].0.id));
        // A primary key determines the rest of its row.
        let rows = self.scope().keys.iter().filter(|(key, _)| key.iter().all(|id| in_all.contains(id)));
        let determined = Vec::from_iter(rows.flat_map(|(_, row)| row).copied());
        let of_rows = &input - &keys.iter().map(|key| key.0.id).collect();
        let lost = &of_rows - &determined.iter().map(|var| var.id).collect();
        for id in &self.match_implicit_casts(&keys, &in_all, &lost, above)? & &of_rows {
            let var = *determined.iter().find(|var| var.id == id).ok_or_else(|| self.ungrouped(id))?;
            sets.iter_mut().for_each(|set| _ = set.insert(keys.len()));
            keys.push((var, var.into()));
        }
        let is_volatile = || rel.clone().aggregate(keys.clone(), aggregates.clone()).is_volatile();
        let is_read_twice = sets.len() > 1 || aggregates.iter().any(|(_, call)| call.counts_peers_once());
        refuse([(
            is_read_twice && is_volatile(),
            "random() below several grouping sets, or below this use of DISTINCT,",
        )])?;
        self.group_by_sets(rel, keys, &sets, aggregates)
    }

    /// A cast that nobody wrote may be a key too, as in `SELECT sqrt(a) ... GROUP BY a::float8`. This puts the key in its place
    /// where it reads a column that is `lost` by grouping. Returns the columns that all that is `above` the groups then reads.
    fn match_implicit_casts(
        &mut self,
        keys: &[(Var, Scalar)],
        in_all: &BTreeSet<Id>,
        lost: &BTreeSet<Id>,
        above: Vec<&mut Scalar>,
    ) -> Result<BTreeSet<Id>> {
        let (scope, mut read, is_in_doubt) = (self.scope(), BTreeSet::new(), Cell::new(false));
        let in_some = BTreeSet::from_iter(keys.iter().map(|key| key.0.id).filter(|id| !in_all.contains(id)));
        let key_for = |part: &Scalar| {
            let is_key = keys.iter().any(|key| part.as_var() == Some(key.0));
            matches!(part.node, Node::Call(Function::Cast, _) | Node::Column(_) if !is_key).then_some(())?;
            let (key, _) = keys.iter().find(|key| key.1 == *part)?;
            let is_needed = !part.columns().is_disjoint(lost);
            // The answer would depend on whether PostgreSQL has a cast here as well, or an operator for both types.
            is_in_doubt.set(
                is_in_doubt.get() || !(is_needed || in_all.contains(&key.id) && part.columns().is_disjoint(&in_some)),
            );
            is_needed.then(|| Scalar::from(*key))
        };
        for scalar in above.into_iter().chain(scope.windows.iter_mut().flat_map(|(_, window)| window.operands())) {
            scalar.replace(&key_for);
            read.extend(scalar.columns());
        }
        for subquery in scope.subqueries.iter_mut().rev() {
            if !subquery.ids().is_disjoint(&read) {
                subquery.tests.iter_mut().for_each(|test| test.replace(&key_for));
                read.extend(subquery.reads());
            }
        }
        refuse([(is_in_doubt.get(), "an implicit cast of one key of grouping sets that makes it another")])
            .map(|()| read)
    }

    /// The error for a column that is read above the groups, and is no key.
    fn ungrouped(&mut self, id: Id) -> Error {
        let mut names = self.scope().names.iter().filter(|name| name.value.as_var().is_some_and(|var| var.id == id));
        let name = names.next_back().map_or(String::new(), |Name { item, column, .. }| match item {
            Some(item) => format!("{}.{column}", item.name),
            None => column.clone(),
        });
        GROUPING_ERROR
            .error(format!("column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"))
    }

    fn group_by_sets(
        &mut self,
        mut rel: Rel,
        mut keys: Vec<(Var, Scalar)>,
        sets: &[Set],
        mut aggregates: Vec<(Var, Aggregate)>,
    ) -> Result<Rel> {
        let mut groupings = Vec::new();
        for (var, values) in mem::take(&mut self.scope().groupings) {
            let indices: Option<Vec<_>> = values
                .iter()
                .map(|value| keys.iter().position(|key| value.as_var() == Some(key.0) || key.1 == *value))
                .collect();
            let misplaced = || GROUPING_ERROR.error("arguments to GROUPING must be grouping expressions");
            groupings.push((var, indices.ok_or_else(misplaced)?));
        }
        if sets.len() == 1 && groupings.is_empty() {
            return Ok(self.group_once(rel, keys, aggregates));
        }
        let mut results = keep(aggregates.iter().map(|(var, _)| *var));
        let (partials, mut larger) = (Vec::from_iter(aggregates.iter().map(|(var, _)| *var)), Vec::new());
        let rolls_up = aggregates.iter().all(|(_, call)| !call.distinct && !call.function.is_ordered());
        if rolls_up {
            rel = self.group_once(rel, keys.clone(), aggregates.clone());
            keys = keep(keys.iter().map(|key| key.0));
            for ((var, call), (partial, result)) in aggregates.iter_mut().zip(&mut results) {
                let function = if call.function == Fold::Count { Fold::Sum } else { call.function };
                let total = Aggregate::of(function, vec![(*partial).into()]);
                *var = self.ids.var(total.ty());
                *result = call.or_of_nothing(Scalar::from(*var).cast(partial.ty));
                *call = total;
            }
        }
        let (mut inputs, mut sets) = (Vec::new(), sets.to_vec());
        let max_depth = rel.extent().1 + MAX_ROLL_UP_OPERATORS;
        sets.sort_by_key(|set| Reverse(set.len()));
        for set in &sets {
            let shown = (0..)
                .zip(&keys)
                .map(|(index, (var, _))| if set.contains(&index) { (*var).into() } else { Scalar::null(var.ty) });
            let bits = groupings.iter().map(|(_, indices)| {
                Scalar::literal(
                    Type::Int,
                    indices.iter().fold(0, |bits, index| bits << 1 | i32::from(!set.contains(index))),
                )
            });
            let values = shown.chain(results.iter().map(|result| result.1.clone())).chain(bits);
            let columns = values.map(|value| self.ids.define(value)).collect();
            let own_keys = set.iter().map(|&index| keys[index].clone()).collect();
            let source =
                larger.iter().rfind(|(other, _): &&(&Set, Rel)| other.is_superset(set)).map_or(&rel, |it| &it.1);
            let groups = self.group_once(source.clone(), own_keys, aggregates.clone());
            if rolls_up && self.in_view && !set.is_empty() && set.len() < keys.len() && groups.extent().1 <= max_depth {
                let sums =
                    partials.iter().zip(&aggregates).map(|(old, (new, _))| (*old, Scalar::from(*new).cast(old.ty)));
                let columns = keep(set.iter().map(|&index| keys[index].0)).into_iter().chain(sums);
                larger.push((set, groups.clone().project(columns.collect())));
            }
            inputs.push(groups.project(columns));
        }
        let columns = keys.iter().chain(&results).map(|column| column.0).chain(groupings.iter().map(|it| it.0));
        bounded(Rel::Union(columns.collect(), inputs))
    }

    /// A view has no aggregate that joins strings in order, and a read has none that picks, and only one order. So where
    /// that isn't enough, a window gives one row of each group the whole result.
    pub(in crate::bind) fn group_once(
        &mut self,
        rel: Rel,
        keys: Vec<(Var, Scalar)>,
        mut aggregates: Vec<(Var, Aggregate)>,
    ) -> Rel {
        if let Some((_, first)) = aggregates.iter().find(|(_, call)| call.counts_peers_once()).cloned() {
            let alike =
                aggregates.extract_if(.., |(_, call)| call.counts_peers_once() && call.order == first.order).collect();
            let apart = rel.clone().group_once_per_peers(
                &mut self.ids,
                keys.iter().map(|key| key.1.clone().key()).collect(),
                alike,
            );
            let same =
                |(key, own): (&(Var, Scalar), Var)| Scalar::from(key.0).key().compare(Comparison::Same, own.into());
            let tests = keys.iter().zip(apart.columns()).map(same).collect();
            return self.group_once(rel, keys, aggregates).join(JoinKind::Inner, apart, tests);
        }
        let mut ordered =
            Vec::from_iter(aggregates.iter_mut().map(|it| &mut it.1).filter(|it| it.function.is_ordered()));
        ordered.retain(|call| !(self.in_view && matches!(call.function, Fold::Pick(_))));
        let is_plain = |call: &Aggregate| call.function == Fold::Concatenate && !call.distinct;
        if !self.in_view && ordered.iter().all(|call| is_plain(call) && call.order == ordered[0].order) {
            ordered.clear();
        }
        let mut windows = Vec::new();
        for call in ordered {
            let gathered = self.ids.var(call.ty());
            let Aggregate { function, arguments, distinct, order } =
                mem::replace(call, Aggregate::of(Fold::Max, vec![gathered.into()]));
            let over = Window::rank(Ranking::RowNumber, keys.iter().map(|key| key.1.clone().key()).collect(), order);
            let function = match function {
                Fold::Pick(pick) => WindowFunction::Pick(pick),
                _ => WindowFunction::Gather { distinct },
            };
            windows.push((gathered, Window { function, arguments, ..over }));
        }
        rel.windows(windows).group(&mut self.ids, keys, aggregates)
    }
}
