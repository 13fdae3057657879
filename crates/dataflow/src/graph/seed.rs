//! Matching a new view against the state of ready views and indexes, to find its [seeds](seamline_core::seed).
//!
//! This is view matching for select-project-join queries with grouping, as in Goldstein and Larson (2001), between arrangements
//! rather than views. Each side is put in a normal form, a [`Block`]. A donor will do if it joins the same relations, each of its
//! predicates follows from the new view's, and the new view's other predicates, its keys and its sums can be computed from its columns.
//!
//! **Errors.** A view holds an error for each row on which one of its expressions fails, and a donor's errors can't be told apart
//! by expression or by row. So nothing that can fail is ever taken from a donor. The new view may have such expressions only in its
//! last projection, and each is evaluated again on the donor's rows, whose weights add up to the same.

use std::cmp::Reverse;

use seamline_core::catalog::{Relation, View};
use seamline_core::expr::{Compiler, Expr};
use seamline_core::plan::{JoinKind, JoinStrategy, Plan, Total};
use seamline_core::seed::Seed;
use seamline_core::{Catalog, RelationId};

use super::{Contents, Graphs};
use crate::output::Measure;
use crate::scalar::Scalar;

/// A value, in terms of the columns of stored relations.
#[derive(Clone, PartialEq)]
enum Term {
    Column(RelationId, usize),
    /// A call, whose arguments are numbered from 0.
    Call(Expr, Vec<Term>),
}

/// An inner join of distinct relations, filtered and projected. Only its columns can fail, and none in an argument.
#[derive(Default)]
struct Block {
    relations: Vec<RelationId>,
    /// Join keys that are equal and not NULL.
    equalities: Vec<[Term; 2]>,
    predicates: Vec<Term>,
    columns: Vec<Term>,
}

impl Term {
    fn of(expr: &Expr, row: &[Term]) -> Self {
        let arguments = expr.columns().iter().map(|&column| row[column].clone());
        match expr {
            Expr::Column(column) => row[*column].clone(),
            Expr::Call { .. } => Self::Call(with_arguments(expr, (0..arguments.len()).collect()), arguments.collect()),
        }
    }

    fn can_fail(&self) -> bool {
        matches!(self, Self::Call(call, _) if call.can_fail())
    }
}

fn with_arguments(call: &Expr, columns: Vec<usize>) -> Expr {
    let mut call = call.clone();
    if let Expr::Call { arguments, .. } = &mut call {
        *arguments = columns;
    }
    call
}

impl Block {
    fn of(plan: &Plan, compiler: &dyn Compiler) -> Option<Self> {
        let safe = |plan| Self::of(plan, compiler).filter(|block| !block.columns.iter().any(Term::can_fail));
        let (mut block, test) = match plan {
            Plan::Scan { relation, columns } => {
                let columns = columns.iter().map(|&column| Term::Column(*relation, column)).collect();
                return Some(Self { relations: vec![*relation], columns, ..Self::default() });
            }
            Plan::Project(input, exprs) => {
                let block = safe(input)?;
                return Some(Self { columns: exprs.iter().map(|it| Term::of(it, &block.columns)).collect(), ..block });
            }
            Plan::Filter(input, test) => (safe(input)?, Some(test)),
            // A many-to-many join also keeps its size, for which it must be run in any case.
            Plan::Join { left, right, kind: JoinKind::Inner, on, condition, strategy }
                if *strategy != JoinStrategy::ManyToMany =>
            {
                let (mut left, right) = (safe(left)?, safe(right)?);
                if right.relations.iter().any(|relation| left.relations.contains(relation)) {
                    return None;
                }
                let keys = on.iter().map(|&(ours, theirs)| [left.columns[ours].clone(), right.columns[theirs].clone()]);
                left.equalities.extend(keys.chain(right.equalities));
                left.relations.extend(right.relations);
                left.relations.sort();
                left.predicates.extend(right.predicates);
                left.columns.extend(right.columns);
                (left, condition.as_ref())
            }
            _ => return None,
        };
        if test.is_some_and(Expr::can_fail) {
            return None;
        }
        block
            .predicates
            .extend(test.into_iter().flat_map(|it| compiler.conjuncts(it)).map(|it| Term::of(&it, &block.columns)));
        Some(block)
    }

    /// Whether each of its rows, before it is projected, is one of the `other`'s.
    fn is_within(&self, other: &Self, compiler: &dyn Compiler) -> bool {
        let joins_on_all_of = |ours: &Self, theirs: &Self| {
            let has = |[a, b]: &[Term; 2]| ours.equalities.iter().any(|[c, d]| (a, b) == (c, d) || (a, b) == (d, c));
            theirs.equalities.iter().all(has)
        };
        let implies = |ours: &Term, theirs: &Term| match (ours, theirs) {
            (Term::Call(test, of), Term::Call(other, of_other)) if of == of_other => compiler.implies(test, other),
            _ => ours == theirs,
        };
        self.relations == other.relations
            && joins_on_all_of(self, other)
            && joins_on_all_of(other, self)
            && other.predicates.iter().all(|theirs| self.predicates.iter().any(|ours| implies(ours, theirs)))
    }
}

/// What an arrangement holds, with its plan in normal form.
struct Described<'a> {
    block: Block,
    contents: &'a Contents,
}

impl<'a> Described<'a> {
    fn of(contents: &'a Contents, compiler: &dyn Compiler) -> Option<Self> {
        Some(Self { block: Block::of(&contents.rows, compiler)?, contents })
    }

    /// The column that has `term`.
    fn column(&self, term: &Term) -> Option<usize> {
        self.contents.kept.iter().position(|&kept| self.block.columns[kept] == *term && !term.can_fail())
    }

    /// `term`, over its columns.
    fn compute(&self, term: &Term, compiler: &dyn Compiler) -> Option<Expr> {
        let (None, Term::Call(call, arguments)) = (self.column(term), term) else {
            return self.column(term).map(Expr::Column);
        };
        let absorbed = || {
            let is_absorbed =
                |kept: &Term| matches!(kept, Term::Call(inner, of) if of == arguments && compiler.absorbs(call, inner));
            let kept = self.block.columns.iter().filter(|it| is_absorbed(it)).find_map(|it| self.column(it))?;
            Some(vec![kept])
        };
        let columns = arguments.iter().map(|argument| self.column(argument)).collect::<Option<_>>();
        Some(with_arguments(call, columns.or_else(absorbed)?))
    }

    /// The column that has the sum of a `measure` of `operand`.
    fn sum(&self, measure: Measure, operand: &Term) -> Option<usize> {
        let is_same =
            |own: &Measure| *own == measure.over(own.column()) && self.block.columns[own.column()] == *operand;
        let place = self.contents.measures.iter().position(is_same).filter(|_| !operand.can_fail())?;
        Some(self.contents.kept.len() + place)
    }

    /// How it follows from `donor`, an arrangement of `view`, if it does.
    fn seed(
        &self,
        (view, relation): (RelationId, &Relation),
        donor: &Described,
        compiler: &dyn Compiler,
    ) -> Option<Seed> {
        let (Self { block, contents: Contents { arrangement, kept, measures, .. } }, given) = (self, &donor.block);
        // An aggregate that is summed before its join evaluates a key once for each time that it is listed.
        let repeats =
            |(place, column): (usize, &usize)| block.columns[*column].can_fail() && kept[..place].contains(column);
        if !block.is_within(given, compiler) || kept.iter().enumerate().any(repeats) {
            return None;
        }
        let residual = block.predicates.iter().filter(|test| !given.predicates.contains(test));
        let filters = residual.map(|test| donor.compute(test, compiler)).collect::<Option<_>>()?;
        let sums: Option<Vec<_>> = measures.iter().map(|&it| donor.sum(it, &block.columns[it.column()])).collect();
        let measured = if sums.is_some() { &[][..] } else { measures };

        // Each column that can fail is evaluated just once, used or not, as it is when the view is fed from its tables.
        let is_needed = |column: &usize| {
            kept.contains(column)
                || measured.iter().any(|it| it.column() == *column)
                || block.columns[*column].can_fail()
        };
        let needed = Vec::from_iter((0..block.columns.len()).filter(is_needed));
        let place = |column: usize| needed.binary_search(&column).expect("a needed column");
        let mut values: Vec<_> =
            needed.iter().map(|&it| donor.compute(&block.columns[it], compiler)).collect::<Option<_>>()?;
        values.extend(sums.into_iter().flatten().map(Expr::Column));
        let total = |measure: &Measure| match *measure {
            Measure::Count(column) => Total::Count(place(column)),
            Measure::Sum(column) => Total::Sum(place(column)),
        };
        Some(Seed {
            arrangement: *arrangement,
            donor: (view, donor.contents.arrangement),
            version: relation.state_version(),
            filters,
            kept: kept.iter().map(|&column| place(column)).chain(needed.len()..values.len()).collect(),
            values,
            totals: measured.iter().map(total).collect(),
        })
    }
}

/// Lists the seeds of a view that is about to be created: for each of its arrangements, the donor that seems smallest.
///
/// A view with a rate limit has none, as the limit is on upstream rows, and one of a donor's may stand for millions.
pub fn list_seeds(catalog: &Catalog, view: &mut View, compiler: &dyn Compiler) {
    view.seeds.clear();
    let upstream = view.plan.upstream();
    if view.refuses_seeds
        || !view.shares_indexes
        || view.rate_limit.is_some()
        || view.index.is_some()
        || upstream.iter().any(|&it| catalog.get(it).is_none())
    {
        return;
    }
    let mut graphs = Graphs::default();
    let graph = graphs.lower(catalog, catalog.next_id(), view);
    // Whether filtered rows come from an index is decided only when the view starts. That changes what their arrangement
    // holds, and may change the numbers of all later ones.
    let unsettled = graph
        .index_candidates
        .iter()
        .find(|(index_candidate, _)| index_candidate.is_filtered)
        .map_or(u32::MAX, |(_, id)| id.index);
    let settled = graph.contents.iter().filter(|contents| contents.arrangement < unsettled);
    let wanted = Vec::from_iter(settled.filter_map(|contents| Described::of(contents, compiler)));
    let mut found = Vec::new();
    for (id, relation) in catalog.iter().filter(|(_, it)| it.is_ready() && !it.is_replacement()) {
        let Some(donor) = relation.view().filter(|view| !view.is_pinned()) else { continue };
        let relations = donor.plan.upstream();
        if !wanted.iter().any(|it| it.block.relations.iter().all(|relation| relations.contains(relation))) {
            continue;
        }
        let contents = graphs.lower(catalog, id, donor).contents;
        for given in contents.iter().filter_map(|contents| Described::of(contents, compiler)) {
            let (Block { relations, predicates, .. }, is_grouped) = (&given.block, given.contents.arrangement > 0);
            for seed in wanted.iter().filter_map(|it| it.seed((id, relation), &given, compiler)) {
                // An index has all rows of its relation, but those of a key lie together: they are skipped or added up at once.
                let suits_index = donor.index.as_ref().is_some_and(|index| {
                    let has_bounds = |test| Scalar::from(test).bounds(compiler, 0).iter().any(Option::is_some);
                    let is_kept = |column| seed.kept.iter().any(|&kept| seed.values[kept] == Expr::Column(column));
                    seed.filters.first().is_some_and(has_bounds)
                        || seed.arrangement > 0 && (0..index.key.len()).all(is_kept)
                });
                if is_grouped || !predicates.is_empty() || relations.len() > 1 || suits_index {
                    let width = if is_grouped { given.contents.kept.len() } else { usize::MAX };
                    found.push(((seed.arrangement, width, Reverse(predicates.len())), seed));
                }
            }
        }
    }
    found.sort_by_key(|(rank, _)| *rank);
    found.dedup_by_key(|(_, seed)| seed.arrangement);
    view.seeds = found.into_iter().map(|(_, seed)| seed).collect();
}
