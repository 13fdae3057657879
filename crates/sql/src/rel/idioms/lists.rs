//! Lists that need few of their group's rows, or none.
//!
//! A view gathers a list in a window, which reads the whole group for each change. But the length of an `array_agg` is a
//! count, its first elements come from a top N, and a `DISTINCT` list can be gathered from the distinct values.

use recursive::recursive;
use seamline_core::plan::Ranking;

use super::demand::{Demand, call_of, joined_elements, unfiltered};
use super::groups::{Summary, before_ranking, first_rows, full_order, summarize};
use crate::rel::{Aggregate, Rel, Sort, Window, keep};
use crate::scalar::{Arrays, Comparison, Fold, Function, Ids, Scalar, Strings, Var, WindowFunction};
use crate::value::Type;

/// If `call`, an aggregate of `rows` by `keys`, is a list: the window that gathers it.
fn gathering<'a>(mut rows: &'a Rel, keys: &[(Var, Scalar)], call: &Aggregate) -> Option<&'a Window> {
    let gathered = call.arguments.first()?.as_var().filter(|_| call.function == Fold::Max)?;
    while let Rel::Window(input, windows) = rows {
        if let Some((_, window)) = windows.iter().find(|(var, _)| *var == gathered) {
            let is_of_groups = window.partition.iter().eq(keys.iter().map(|key| &key.1));
            return (is_of_groups && matches!(window.function, WindowFunction::Gather { .. })).then_some(window);
        }
        rows = input;
    }
    None
}

fn is_distinct(window: &Window) -> bool {
    window.function == WindowFunction::Gather { distinct: true }
}

/// If `text` is what a row adds to an `array_agg`: the test of its `FILTER`, and the element.
fn element(text: &Scalar) -> Option<(Option<&Scalar>, &Scalar)> {
    let (filter, quoted) = unfiltered(&call_of(Function::Strings(Strings::Append), text)?[1]);
    Some((filter, &call_of(Function::Arrays(Arrays::Quote), quoted)?[0]))
}

/// Replaces the length of each `array_agg` by a count.
#[recursive]
pub(super) fn count_lengths(rel: &mut Rel, ids: &mut Ids) {
    #[recursive]
    fn lengths(value: &Scalar, found: &mut Vec<Scalar>) {
        match call_of(Function::Arrays(Arrays::Length), value) {
            Some(_) if !found.contains(value) => found.push(value.clone()),
            _ => value.arguments().iter().for_each(|argument| lengths(argument, found)),
        }
    }
    rel.inputs_mut().into_iter().for_each(|input| count_lengths(input, ids));
    let (columns, mut found) = (rel.columns(), Vec::new());
    let (input, mut values) = match rel {
        Rel::Project(input, columns) => (input, Vec::from_iter(columns.iter_mut().map(|column| &mut column.1))),
        Rel::Filter(input, tests) => (input, Vec::from_iter(tests)),
        _ => return,
    };
    values.iter().for_each(|value| lengths(value, &mut found));
    for length in found {
        let Some(count) = add_count(input, length.arguments()[0].clone(), ids).map(Scalar::from) else { continue };
        let has_any = count.clone().compare(Comparison::Greater, Scalar::literal(Type::BigInt, 0));
        let counted = count.cast(length.ty).only_if(has_any);
        values.iter_mut().for_each(|value| value.replace(&|part| (*part == length).then(|| counted.clone())));
    }
    if rel.columns() != columns {
        *rel = std::mem::replace(rel, Rel::unit()).project(keep(columns));
    }
}

/// Gives `rel` a column with the number of elements in `array`, if an `array_agg` within it makes that.
#[recursive]
fn add_count(rel: &mut Rel, mut array: Scalar, ids: &mut Ids) -> Option<Var> {
    let read = array.as_var().or_else(|| joined_elements(&array)).filter(|var| rel.ids().contains(&var.id))?;
    match rel {
        Rel::Project(input, columns) => {
            array.inline(columns);
            add_count(input, array, ids).inspect(|&count| columns.push((count, count.into())))
        }
        Rel::Filter(..) | Rel::Sort { .. } | Rel::Window(..) | Rel::Join { .. } => {
            add_count(rel.inputs_mut().into_iter().find(|input| input.ids().contains(&read.id))?, array, ids)
        }
        Rel::Aggregate { input, keys, aggregates } => {
            let window = gathering(input, keys, &aggregates.iter().find(|(var, _)| *var == read)?.1)?;
            let (text, distinct) = (&window.arguments[0], is_distinct(window));
            let (filter, element) = element(text)?;
            let counted = match distinct {
                // Equal values may print differently.
                true if element.clone().key() != *element => return None,
                false if window.order.iter().any(|sort| sort.key.can_fail()) => return None,
                false if !element.can_fail() => filter.map(|test| Scalar::boolean(true).only_if(test.clone())),
                _ => Some(text.clone()),
            };
            let count = ids.var(Type::BigInt);
            aggregates.push((count, Aggregate { distinct, ..Aggregate::of(Fold::Count, Vec::from_iter(counted)) }));
            Some(count)
        }
        _ => None,
    }
}

/// Lists of the same rows in the same order.
struct Lists<'a> {
    window: &'a Window,
    /// Each one's column, and the text that a row adds to it.
    texts: Vec<(Var, Scalar)>,
    /// How many elements are read, if not all; and then the test of the `FILTER`, if any.
    prefix: Option<u64>,
    filter: Option<&'a Scalar>,
    input: &'a Rel,
}

/// Takes the lists that need only some rows out of an aggregate.
pub(super) fn rewrite(rel: &Rel, demand: &Demand, ids: &mut Ids) -> Option<Rel> {
    let Rel::Aggregate { input, keys, aggregates } = rel else { return None };
    let (mut all, mut rest) = (Vec::<Lists>::new(), Vec::new());
    for (var, call) in aggregates.iter().filter(|(var, _)| demand.has(*var)) {
        let window = gathering(input, keys, call);
        let (prefix, element) = demand.prefix(*var).zip(window.and_then(|it| element(&it.arguments[0]))).unzip();
        let Some(window) = window.filter(|window| prefix.is_some() || is_distinct(window)) else {
            rest.push((*var, call.clone()));
            continue;
        };
        let (text, filter) = ((*var, window.arguments[0].clone()), element.and_then(|(filter, _)| filter));
        let is_alike = |other: &&mut Lists| {
            (&other.window.order, &other.window.ties, other.filter) == (&window.order, &window.ties, filter)
                && !is_distinct(window)
                && !is_distinct(other.window)
        };
        match all.iter_mut().find(is_alike) {
            Some(alike) => {
                alike.texts.push(text);
                alike.prefix = alike.prefix.max(prefix);
            }
            None => all.push(Lists { window, texts: vec![text], prefix, filter, input }),
        }
    }
    (!all.is_empty()).then(|| summarize(input, keys, rest, all, ids))
}

/// One row for each set of peers in a group, with the least of their `text`. That and `order` are put in its terms.
fn without_peers(rows: Rel, keys: &[Var], order: &mut [Sort], text: &mut Scalar, ids: &mut Ids) -> Rel {
    // What follows from the finer keys is computed for each distinct value, and not for each row.
    let derived = |value: &Scalar, finer: &[(Var, Scalar)]| {
        let mut value = value.clone();
        value.replace(&|part| {
            let is_part = |key: &Scalar| key == part || part.as_var().is_some() && key.node == part.node;
            finer.iter().find(|key| is_part(&key.1)).map(|key| Var { ty: part.ty, ..key.0 }.into())
        });
        value.columns().is_disjoint(&rows.ids()).then_some(value)
    };
    let (mut finer, mut least) = (Vec::new(), Vec::new());
    for Sort { key, .. } in order {
        *key = derived(key, &finer).unwrap_or_else(|| {
            finer.push(ids.define(key.clone()));
            finer[finer.len() - 1].0.into()
        });
    }
    *text = derived(text, &finer).unwrap_or_else(|| {
        least.push((ids.var(text.ty), Aggregate::of(Fold::Min, vec![text.clone()])));
        least[0].0.into()
    });
    // Without any key there would be a row for no input.
    finer.push(ids.define(Scalar::boolean(true)));
    rows.aggregate([keep(keys.iter().copied()), finer].concat(), least)
}

impl Summary for Lists<'_> {
    fn compute(self, rows: Rel, keys: &[Var], ids: &mut Ids) -> Rel {
        let Self { window, mut texts, prefix, filter, input } = self;
        let (mut rows, shown) = (rows.filter(Vec::from_iter(filter.cloned())), keep(keys.iter().copied()));
        let mut order = full_order(input, window, &Vec::from_iter(texts.iter().map(|text| &text.1)));
        if is_distinct(window) {
            order.truncate(window.order.len());
            rows = without_peers(rows, keys, &mut order, &mut texts[0].1, ids);
        }
        if let Some(limit) = prefix {
            for (_, text) in &mut texts {
                let can_fail = element(text).is_none_or(|(_, element)| element.can_fail());
                rows = before_ranking(rows, text, can_fail, &mut order, ids);
            }
            rows = first_rows(rows, keys, order.clone(), limit, ids);
        }
        if prefix == Some(1) {
            return rows.project([shown, texts].concat());
        }
        let over = Window::rank(Ranking::RowNumber, keys.iter().map(|&key| key.into()).collect(), order);
        let gather = |(var, text): (Var, Scalar)| {
            let (gathered, function) = (ids.var(var.ty), WindowFunction::Gather { distinct: false });
            let window = Window { function, arguments: vec![text], ..over.clone() };
            ((gathered, window), (var, Aggregate::of(Fold::Max, vec![gathered.into()])))
        };
        let (windows, aggregates) = texts.into_iter().map(gather).unzip();
        // The projection keeps these lists from being rewritten again.
        rows.windows(windows).extend(Vec::new()).aggregate(shown, aggregates)
    }

    fn has_all_groups(&self) -> bool {
        self.filter.is_none()
    }
}
