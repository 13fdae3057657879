//! Random plans.

use rand::prelude::*;
use seamline_core::RelationId;
use seamline_core::expr::Expr;
use seamline_core::plan::{
    Aggregate, Best, JoinKind, JoinStrategy, Operand, Pick, Plan, RangeJoin, Ranking, Recursion, SortKey,
};

use crate::{Choice, Frame, Op, Unit};

/// An operator that a plan may have.
#[derive(Clone, Copy)]
pub enum Shape {
    /// By a comparison of two columns.
    Filter,
    /// A sum or a quotient, which may fail.
    Project,
    /// Of two inputs.
    Union,
    /// Of any kind, by up to two keys.
    Aggregate,
    /// On up to two keys, with a condition or without.
    Join(JoinKind),
    /// In any order, by any ranking.
    TopN,
    /// A running sum, which may fail.
    Window,
    /// With the time, or with the greatest value of a relation.
    Compare,
    /// Of any kind, on up to one key, with ranges of many lengths.
    RangeJoin,
    /// A window whose reach is bounded.
    Frame,
    /// Percentiles and modes, perhaps beside another aggregate.
    OrderedSet,
    /// A [`Self::Frame`] beside a function that reads distant rows, such as a running maximum.
    Distant,
    /// A walk along a relation, with `UNION` or `UNION ALL`. It has so few levels that it often lacks some.
    Recursion,
}

/// All kinds of operators but [`Shape::Recursion`], the stateless three first.
pub const SHAPES: [Shape; 13] = [
    Shape::Filter,
    Shape::Project,
    Shape::Union,
    Shape::Aggregate,
    Shape::Join(JoinKind::Inner),
    Shape::Join(JoinKind::Left),
    Shape::Join(JoinKind::Mark),
    Shape::TopN,
    Shape::Window,
    Shape::Compare,
    Shape::RangeJoin,
    Shape::Frame,
    Shape::OrderedSet,
];

/// Draws plans.
pub struct Planner<'a> {
    /// What it draws with.
    pub rng: &'a mut StdRng,
    /// The operators to choose from.
    pub shapes: &'a [Shape],
    /// The relations to choose from, with their widths.
    pub relations: Vec<(RelationId, usize)>,
}

impl Planner<'_> {
    /// A plan of three integer columns.
    pub fn plan(&mut self, depth: u32) -> Plan {
        if depth == 0 {
            if self.rng.random_bool(0.05) {
                return Plan::Project(Box::new(Plan::Unit), (0..3).map(|value| Op::Constant(value).of(&[])).collect());
            }
            let (relation, width) = *self.relations.choose(self.rng).unwrap();
            return Plan::Scan { relation, columns: self.columns(3..=3, width) };
        }
        let input = Box::new(self.plan(depth - 1));
        let shape = *self.shapes.choose(self.rng).unwrap();
        self.above(input, shape, depth)
    }

    /// A plan that is likely to be a filter or a roll-up of what a view of `donor` holds.
    pub fn roll_up(&mut self, donor: &Plan) -> Plan {
        let Some(&&Plan::Aggregate { ref input, ref keys, ref aggregates, has_small_groups }) = donor.inputs().first()
        else {
            let shape = *[Shape::Filter, Shape::Project, Shape::Aggregate].choose(self.rng).unwrap();
            return self.above(Box::new(donor.clone()), shape, 1);
        };
        let input = match keys[..] {
            [a, b] if self.rng.random() => Box::new(Plan::Filter(input.clone(), Op::Less.of(&[a, b]))),
            _ => input.clone(),
        };
        let keys = keys.iter().copied().filter(|_| self.rng.random()).collect();
        let aggregates =
            aggregates.iter().copied().filter(|_| self.rng.random()).chain([Aggregate::CountRows]).collect();
        self.three_columns(Plan::Aggregate { input, keys, aggregates, has_small_groups })
    }

    /// Its step moves a row's first column along an edge.
    fn recursion(&mut self, base: Plan) -> Recursion {
        let (is_distinct, mut edges) = (self.rng.random(), self.plan(0));
        let (mut base, mut strategy) = (Plan::Filter(Box::new(base), Op::Less.of(&[1, 2])), JoinStrategy::ManyToMany);
        if is_distinct {
            // Sparse edges make for long walks, and their cycles stay.
            edges = Plan::Filter(Box::new(edges), Op::Less.of(&self.columns(2..=2, 3)));
        } else {
            let aggregates = vec![Aggregate::Min(1), Aggregate::CountRows];
            let input = Box::new(Plan::Filter(Box::new(edges), Op::Less.of(&[0, 1])));
            edges = Plan::Aggregate { input, keys: vec![0], aggregates, has_small_groups: false };
            strategy = *[strategy, JoinStrategy::ToOne].choose(self.rng).unwrap();
        }
        let (left, right) = (Box::new(Plan::WorkTable(vec![0, 1, 2])), Box::new(edges));
        let join = Plan::Join { left, right, kind: JoinKind::Inner, on: vec![(0, 0)], condition: None, strategy };
        let mut step = Plan::Project(Box::new(join), [4, 1, 2].map(Expr::Column).into());
        if self.rng.random_bool(0.3) {
            let below = Plan::Filter(Box::new(Plan::WorkTable(vec![0, 1, 2])), Op::Less.of(&[1, 2]));
            let raised = vec![Expr::Column(0), Op::Offset(3).of(&[1]), Expr::Column(2)];
            step = Plan::Union(vec![step, Plan::Project(Box::new(below), raised)]);
            base = Plan::Filter(Box::new(base), Op::Less.of(&[0, 2]));
        }
        let distinct_by = is_distinct.then(|| (0..3).map(Expr::Column).collect());
        Recursion { base, step, distinct_by, levels: self.rng.random_range(2..8) }
    }

    fn above(&mut self, input: Box<Plan>, shape: Shape, depth: u32) -> Plan {
        let plan = match shape {
            Shape::Filter => Plan::Filter(input, Op::Less.of(&self.columns(2..=2, 3))),
            Shape::Project => {
                let op = if self.rng.random_bool(0.2) { Op::Divide } else { Op::Add };
                Plan::Project(input, vec![Expr::Column(0), Expr::Column(1), op.of(&self.columns(2..=2, 3))])
            }
            Shape::Union => Plan::Union(vec![*input, self.plan(depth - 1)]),
            Shape::Aggregate => {
                let aggregates: Vec<_> = (0..self.rng.random_range(1..4)).map(|_| self.aggregate()).collect();
                Plan::Aggregate {
                    input,
                    keys: self.columns(0..=2, 3),
                    has_small_groups: aggregates.len() != 2,
                    aggregates,
                }
            }
            Shape::OrderedSet => {
                // Halves put unequal values in one place of the order.
                let column = self.rng.random_range(0..3);
                let input = Plan::Project(input, (0..3).map(Expr::Column).chain([Op::Half.of(&[column])]).collect());
                let mut aggregates = Vec::from_iter(self.rng.random::<bool>().then(|| self.aggregate()));
                for _ in 0..self.rng.random_range(1..3) {
                    let fraction = [0.0_f64, 0.1, 0.5, 0.5, 0.75, 1.0].choose(self.rng).unwrap().to_bits();
                    let picks = [Pick::Mode, Pick::Percentile(fraction), Pick::Below(fraction), Pick::Above(fraction)];
                    let (pick, by) = (*picks.choose(self.rng).unwrap(), *[column, 3].choose(self.rng).unwrap());
                    aggregates.push(Aggregate::Pick { pick, column, by, descending: self.rng.random() });
                }
                let keys = self.columns(0..=1, 3);
                Plan::Aggregate { input: Box::new(input), keys, aggregates, has_small_groups: false }
            }
            Shape::Join(kind) => {
                let (right, fewest_keys) = (Box::new(self.plan(0)), self.rng.random_bool(0.8).into());
                let on: Vec<_> = self.columns(fewest_keys..=2, 3).into_iter().zip(self.columns(2..=2, 3)).collect();
                let condition = self.rng.random::<bool>().then(|| Op::Less.of(&self.columns(2..=2, 6)));
                let (left, right) = (self.sift(input), self.sift(right));
                let strategy = *[JoinStrategy::ManyToMany, JoinStrategy::Broadcast].choose(self.rng).unwrap();
                match (strategy, &on[..]) {
                    (JoinStrategy::ManyToMany, [(0, _), ..]) => self.group_join(left, right, kind, &on, condition),
                    _ => Plan::Join { left, right, kind, on, condition, strategy },
                }
            }
            Shape::Recursion => Plan::Recursion(Box::new(self.recursion(*input))),
            Shape::RangeJoin => {
                let kind = *[JoinKind::Inner, JoinKind::Left, JoinKind::Mark].choose(self.rng).unwrap();
                let on = self.columns(0..=1, 3).into_iter().zip(self.columns(1..=1, 3)).collect();
                let condition = self.rng.random_bool(0.3).then(|| Op::Less.of(&self.columns(2..=2, 10)));
                let bits = *[0, 0, 2, 3, 61].choose(self.rng).unwrap();
                let inputs = [*input, self.plan(0)].map(|rows| {
                    let ends = self.columns(2..=2, 3).into_iter().map(|end| Op::Shift(bits).of(&[end]));
                    Plan::Project(Box::new(rows), (0..3).map(Expr::Column).chain(ends).collect())
                });
                let ranges = [(); 2].map(|()| [3, self.rng.random_range(3..5)]);
                let is_broadcast = bits == 2;
                let join = Plan::RangeJoin(Box::new(RangeJoin { inputs, kind, on, ranges, condition, is_broadcast }));
                let shown = if kind == JoinKind::Mark { vec![0, 1, 2, 5] } else { vec![0, 1, 2, 6, 7, 5] };
                Plan::Project(Box::new(join), shown.into_iter().map(Expr::Column).collect())
            }
            Shape::TopN => {
                let order = self.order();
                let ranking = *[Ranking::RowNumber, Ranking::Rank, Ranking::DenseRank].choose(self.rng).unwrap();
                let (keys, limit) = (self.columns(0..=1, 3), self.rng.random_range(0..4));
                Plan::TopN { input, keys, has_many_rows: order.len() == 1, order, ranking, limit }
            }
            Shape::Window => {
                let functions = vec![Op::RunningSum.of(&[3, 4, self.rng.random_range(0..3)])];
                Plan::Window { input, keys: self.columns(0..=1, 3), order: self.order(), functions, reach: None }
            }
            shape @ (Shape::Frame | Shape::Distant) => {
                let (key, value) = (self.rng.random_range(0..3), self.rng.random_range(0..3));
                let ends = [(); 2].map(|()| self.rng.random_bool(0.7).then(|| self.rng.random_range(-2..3)));
                let unit = *[Unit::Rows, Unit::Peers, Unit::Values].choose(self.rng).unwrap();
                let frame = Frame { unit, ends, is_sum: self.rng.random() };
                let (mut functions, mut reach) = (vec![Op::Frame(frame)], frame.reach(value, [key, 3, 4]));
                if let Shape::Distant = shape {
                    let best = *[Best::Least, Best::Greatest, Best::Earliest, Best::Latest].choose(self.rng).unwrap();
                    let (rank, skips_nulls) = match best {
                        Best::Least | Best::Greatest => (1, true),
                        Best::Earliest | Best::Latest => (self.rng.random_range(1..4), self.rng.random()),
                    };
                    let ends = ends.map(|end| end.filter(|_| self.rng.random()));
                    let choice = Choice { frame: Frame { ends, ..frame }, best, rank, skips_nulls };
                    functions.push(Op::Choice(choice));
                    reach.distant = choice.distant(value);
                }
                let ends = ends.map(|end| Op::Offset(end.unwrap_or(0)).of(&[key]));
                let window = Plan::Window {
                    input: Box::new(Plan::Project(input, (0..3).map(Expr::Column).chain(ends).collect())),
                    keys: self.columns(0..=1, 3),
                    order: vec![SortKey::ascending(key)],
                    functions: functions.into_iter().map(|function| function.of(&[5, 6, value, key])).collect(),
                    reach: Some(reach),
                };
                match shape {
                    Shape::Distant => Plan::Project(Box::new(window), [key, 5, 6].map(Expr::Column).into()),
                    _ => window,
                }
            }
            Shape::Compare => {
                let extreme = |of, keys| Plan::Aggregate {
                    input: Box::new(of),
                    keys,
                    aggregates: vec![Aggregate::Max(2)],
                    has_small_groups: false,
                };
                let (of, column) = ((!self.rng.random::<bool>()).then(|| self.plan(0)), self.rng.random_range(0..3));
                let (keys, bound) = match of {
                    None => (Vec::new(), Plan::Project(Box::new(Plan::Now), vec![Op::Phase.of(&[0])])),
                    Some(of) if column == 0 => (Vec::new(), extreme(of, Vec::new())),
                    Some(of) => {
                        let groups = Box::new(extreme(of, vec![column - 1]));
                        (vec![column - 1], Plan::Project(groups, [1, 0].map(Expr::Column).into()))
                    }
                };
                Plan::Compare { input, column, keys, bound: Box::new(bound) }
            }
        };
        self.three_columns(plan)
    }

    /// A join with the groups of `right` by its columns in `on`, whose `left` input may itself be one on the same columns.
    fn group_join(
        &mut self,
        mut left: Box<Plan>,
        right: Box<Plan>,
        kind: JoinKind,
        on: &[(usize, usize)],
        condition: Option<Expr>,
    ) -> Plan {
        if self.rng.random() {
            let (other, kind) = (Box::new(self.plan(0)), *[JoinKind::Inner, JoinKind::Left].choose(self.rng).unwrap());
            let join = Box::new(self.group_join(left, other, kind, on, None));
            left = self.sift(Box::new(Plan::Project(join, [0, 1, 5].map(Expr::Column).into())));
        }
        let (keys, aggregates) = (on.iter().map(|pair| pair.1).collect(), vec![self.aggregate(), self.aggregate()]);
        let groups = Box::new(Plan::Aggregate { input: right, keys, aggregates, has_small_groups: false });
        let values = [Op::Constant(1).of(&[]), Op::Integer.of(&[on.len() + 1])].into_iter().skip(on.len() - 1);
        let right = Box::new(Plan::Project(groups, (0..on.len()).map(Expr::Column).chain(values).collect()));
        let on = on.iter().map(|pair| pair.0).zip(0..).collect();
        Plan::Join { left, right, kind, on, condition, strategy: JoinStrategy::ToOne }
    }

    fn three_columns(&mut self, plan: Plan) -> Plan {
        // The last column is the one that the operator made. Sums are decimals, so it is cast.
        let last = plan.width() - 1;
        let first = match &plan {
            Plan::Aggregate { keys, .. } if keys.is_empty() => Op::Integer.of(&[0]),
            _ => Expr::Column(0),
        };
        let middle = match (&plan, self.columns(1..=1, last + 1)[0]) {
            (Plan::Join { kind: JoinKind::Inner | JoinKind::Left, .. }, 0) => Op::Add.of(&[1, last]),
            (_, column) => Op::Integer.of(&[column]),
        };
        Plan::Project(Box::new(plan), vec![first, middle, Op::Integer.of(&[last])])
    }

    /// Sometimes adds a filter, with nothing on top to keep a join from reading through it.
    fn sift(&mut self, rows: Box<Plan>) -> Box<Plan> {
        if self.rng.random_bool(0.3) {
            Box::new(Plan::Filter(rows, Op::Less.of(&self.columns(2..=2, 3))))
        } else {
            rows
        }
    }

    fn order(&mut self) -> Vec<SortKey> {
        let columns = self.columns(0..=2, 3).into_iter();
        columns
            .map(|column| SortKey { column, descending: self.rng.random(), nulls_first: self.rng.random() })
            .collect()
    }

    fn aggregate(&mut self) -> Aggregate {
        let column = self.rng.random_range(0..3);
        let operand = Operand { column, distinct: self.rng.random_bool(0.3) };
        let all = [
            Aggregate::CountRows,
            Aggregate::Count(operand),
            Aggregate::Sum(operand),
            Aggregate::Min(column),
            Aggregate::Max(column),
        ];
        *all.choose(self.rng).unwrap()
    }

    fn columns(&mut self, count: std::ops::RangeInclusive<usize>, width: usize) -> Vec<usize> {
        (0..self.rng.random_range(count)).map(|_| self.rng.random_range(0..width)).collect()
    }
}
