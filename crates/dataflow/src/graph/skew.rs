//! Lowering the top-Ns, minimums, maximums and joins whose inputs are [salted](seamline_core::skew).
//!
//! ```text
//!   [bids by (carrier, salt)] --TopN--> [each salt's best, by carrier] --TopN--> the winners
//!
//!   [bids by (shipment, salt)] ------------------------------------+--Join--> the pairs
//!   [shipments by (shipment, salt), hot ones with every salt] -----+
//! ```
//!
//! The operators know nothing of salts, which are just a column of the key. A ranking is exact because a row that wins its key also
//! wins its salt. A join is exact because each row of the salted side meets all of the other side's rows of its key, once. That other
//! side must be one that only adds to the first's rows: either side of an inner join, and else the right one.

use arrow::datatypes::DataType;
use seamline_core::RelationId;
use seamline_core::index::Index;
use seamline_core::plan::{JoinKind, JoinStrategy, Plan, Ranking, SortKey};
use seamline_core::skew::{Deal, Reader, Salting, Site};
use seamline_store::Layout;

use super::index_candidate::Input;
use super::lower::{Lowering, Part, Stream, Top};
use super::{Saltable, rows_of};
use crate::operator::FilterProject;
use crate::output::Transform;

/// The number of one of the view's skews, with the salting that it gives an input.
pub(super) type Salted = (usize, Salting);

impl Lowering<'_> {
    /// If the view has a skew for the `rows`, which are these `columns` of `plan`: a few of them, with all that `top` wants. With
    /// `keeps_winners`, the first phase has the [`Winners`](crate::operator::Winners) by which it skips most changes.
    pub(super) fn shortlist_hot_keys(
        &mut self,
        (plan, columns): (&Plan, &[usize]),
        rows: &Stream,
        top: Top,
        keeps_winners: bool,
    ) -> Option<Stream> {
        let layout = Layout::new(rows.types.clone(), top.keys, top.order);
        let (index, first) = (self.index_for(rows, &layout), layout.rest().first()?.column);
        let reader = Reader::Ranking(plan.origin(columns[first]).map(|(_, column)| column));
        let site = self.saltable((plan, columns), top.keys, index.clone(), reader)?;
        let salted = self.skew_at(Saltable { limit: top.limit, ..site })?;

        let shared = index.and_then(|(index, seen)| self.salted_candidate(index, &seen, salted.clone()));
        let (input, seen) = shared.unwrap_or_else(|| self.arrange_salted(rows, top.keys, top.order, salted.1));
        let (width, salt) = (rows.types.len(), self.layout(input).types().len() - 1);
        let with_salt = FilterProject { columns: [&seen.columns[..], &[salt]].concat(), ..seen };
        let best = self.top_n_of((input, with_salt), top);
        if keeps_winners && top.ranking != Ranking::DenseRank {
            let kept = top.keys.iter().copied().chain([width]).chain(top.order.iter().map(|by| by.column));
            let winners = best.clone().select(&Vec::from_iter(kept));
            self.arrange(&winners, Layout::new(winners.types.clone(), &Vec::from_iter(0..=top.keys.len()), &[]));
        }
        Some(best.select(&Vec::from_iter(0..width)))
    }

    /// How each side of a partitioned `join` is salted, if the view has a skew for one of those that `may_be_hot`.
    pub(super) fn saltings_of(&mut self, join: &Plan, may_be_hot: [bool; 2]) -> Option<[Salted; 2]> {
        let Plan::Join { left, right, kind, on, strategy, .. } = join else { unreachable!("a join") };
        // The levels of a recursion share the other side, so none can have it salted for itself.
        if join.reads_work_table() {
            return None;
        }
        let (plans, rows) = ([&**left, &**right], [self.lower(left), self.lower(right)]);
        let keys = self.join_keys(&rows, on);
        // The two halves of a full join share their inputs.
        if self.right_part(join, &rows[1]) == Part::Kept {
            return None;
        }
        let stored = [0, 1].map(|side| {
            let (relation, seen) = self.filter_project(&rows[side])?;
            let key = Vec::from_iter(keys[side].iter().map(|&column| seen.columns[column]));
            let is_in_place = self.layout(rows_of(relation)).key_columns() == key;
            Some((Index::new(relation, key, &[], seen.reads()), seen, is_in_place))
        });
        (0..if *kind == JoinKind::Inner { 2 } else { 1 }).filter(|&side| may_be_hot[side]).find_map(|side| {
            let (own, other) = (stored[side].clone(), stored[1 - side].as_ref());
            let is_to_one = *strategy == JoinStrategy::ToOne;
            // Rows that are read in place go to nobody. Copies of rows that no sample shows might be any number.
            if own.as_ref().is_some_and(|(.., is_in_place)| *is_in_place) || other.is_none() && !is_to_one {
                return None;
            }
            let reader = Reader::Join(other.map(|(index, ..)| (index.on, index.key.clone())));
            let columns = Vec::from_iter(0..rows[side].types.len());
            let own = own.map(|(index, seen, _)| (index, seen));
            let site = self.saltable((plans[side], &columns), &keys[side], own, reader)?;
            let partner = other.map(|(index, _, is_in_place)| (index.clone(), *is_in_place));
            let (number, salting) = self.skew_at(Saltable { partner, ..site })?;
            Some([0, 1].map(|it| (number, if it == side { salting.clone() } else { salting.copying() })))
        })
    }

    /// Like [`Self::side`], by `key` and salt.
    pub(super) fn salted_side(&mut self, rows: &Stream, key: &[usize], part: Part, salted: Salted) -> Input {
        let stored = self.filter_project(rows).filter(|(_, seen)| part != Part::Counted || seen.filters.is_empty());
        let shared = stored.and_then(|(relation, seen)| {
            let key = key.iter().map(|&column| seen.columns[column]).collect();
            self.salted_candidate(Index::new(relation, key, &[], seen.reads()), &seen, salted.clone())
        });
        let rows = if part == Part::Kept { rows.clone() } else { rows.clone().then(Transform::NotNull(key.to_vec())) };
        shared.unwrap_or_else(|| self.arrange_salted(&rows, key, &[], salted.1))
    }

    fn salted_candidate(&mut self, index: Index, seen: &FilterProject, (skew, salting): Salted) -> Option<Input> {
        self.index_candidate(index.salted(salting), seen, Some(skew))
    }

    /// A private copy of `rows`, which is the next arrangement. Nobody else has to agree with it, so it deals by all that it has.
    fn arrange_salted(&mut self, rows: &Stream, key: &[usize], order: &[SortKey], salting: Salting) -> Input {
        let width = rows.types.len();
        let deal = if salting.deal == Deal::Copies { Deal::Copies } else { Deal::By((0..width).collect()) };
        let salted = rows.clone().salted(key, Salting { deal, ..salting });
        let layout = Layout::new(salted.types.clone(), &[key, &[width]].concat(), order);
        (self.arrange(&salted, layout), FilterProject::clear(width))
    }

    /// The site of rows that are these `columns` of `plan`, if their `key` comes from one relation. If they are just some of its
    /// rows and columns, they are `stored` in that index.
    fn saltable(
        &mut self,
        (plan, columns): (&Plan, &[usize]),
        key: &[usize],
        stored: Option<(Index, FilterProject)>,
        reader: Reader,
    ) -> Option<Saltable> {
        let origins = Vec::from_iter(columns.iter().map(|&column| plan.origin(column)));
        let on = origins[*key.first()?]?.0;
        let of_relation = |origin: &Option<(RelationId, usize)>| origin.filter(|it| it.0 == on).map(|it| it.1);
        let key: Vec<_> = key.iter().map(|&column| of_relation(&origins[column])).collect::<Option<_>>()?;
        // A sample is of a few whole partitions, and so says nothing of a key that picks the partition. Nor has a built-in one any.
        if self.layout(rows_of(on)).key_columns().iter().all(|column| key.contains(column)) {
            return None;
        }
        let site = Site { on, key: key.clone(), is_derived: stored.is_none(), reader };
        let (index, filters) = stored.map(|(index, seen)| (index, seen.filters)).unwrap_or_else(|| {
            // With a column from elsewhere, any two of the relation's rows may differ.
            let own: Option<Vec<_>> = origins.iter().map(of_relation).collect();
            (Index::new(on, key, &[], own.unwrap_or_else(|| self.layout(rows_of(on)).key_columns())), Vec::new())
        });
        Some(Saltable { site, index, filters, limit: 0, partner: None })
    }

    /// Notes a site, and gives the view's skew for it.
    fn skew_at(&mut self, saltable: Saltable) -> Option<Salted> {
        let number = self.skews.iter().position(|skew| skew.site == saltable.site);
        if self.saltable.iter().all(|known| (&known.site, &known.index) != (&saltable.site, &saltable.index)) {
            self.saltable.push(saltable);
        }
        number.map(|number| (number, self.skews[number].salting.clone()))
    }
}

impl Stream {
    /// The rows with a last column for their salts.
    pub(super) fn salted(mut self, key: &[usize], salting: Salting) -> Self {
        self.types.push(DataType::Int32);
        self.then(Transform::Salt(key.to_vec(), salting))
    }
}
