//! How a view or a read is run, in words. It is told from the very graph that runs, so it can't drift from that.
//!
//! ```text
//! stage 0
//!   scan loads
//!     -> filter on (open) -> exchange by (lane) into state 1 (lane, sum(weight), count(weight))
//! stage 1
//!   aggregate state 1
//!     -> exchange by (lane) into the result (lane, tons)
//! ```
//!
//! The engine doesn't know what an expression computes, and shows it as `f` of the columns that it reads.

mod estimate;
mod report;
mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::Int32Array;
use futures::future::try_join_all;
use seamline_core::catalog::{Relation, View};
use seamline_core::cluster::{Figures, Read, Sample};
use seamline_core::expr::Expr;
use seamline_core::index::Supply;
use seamline_core::plan::JoinKind;
use seamline_core::skew::Deal;
use seamline_core::statistics::SAMPLE_ROWS;
use seamline_core::{Catalog, Changes, Commit, RelationId, Result, SqlState};
use seamline_store::ArrangementId;

use self::estimate::Arranged;
use self::report::Report;
use self::rows::Rows;
use crate::graph::{Flow, Graph, Graphs};
use crate::host::panics::contain;
use crate::host::run_on;
use crate::operator::{FilterProject, Operator, Reading, Reduce};
use crate::output::{Measure, Sink, Transform};
use crate::profile::Profile;
use crate::read::access::Access;
use crate::request::{Ask, Reply};
use crate::{Caller, Host, Request, sample};

/// The name of each column.
type Names = Vec<String>;

/// Where a read finds its rows.
pub fn read(catalog: &Catalog, read: &Read, partition_count: usize) -> String {
    let Access { relation, selector, .. } = Access::best(catalog, &Default::default(), read, partition_count);
    let source = title(catalog, catalog.get(relation).expect("a relation that was planned on"));
    match (&selector.keys, &selector.span) {
        (Some(keys), _) => {
            format!("look up {} key{} in {source}", keys.rows(), if keys.rows() == 1 { "" } else { "s" })
        }
        (None, Some(span)) if span.partitions.len() < partition_count => {
            format!("scan a range of 1 key's rows in {source}")
        }
        (None, Some(_)) => format!("scan a range of keys in {source}"),
        (None, None) => format!("scan {source}"),
    }
}

/// The stages of a view, each with its flows, and each of those with where its output goes; with the `figures` beside them.
pub async fn view(
    host: &Host,
    caller: &Arc<dyn Caller>,
    commit: &Commit,
    catalog: &Catalog,
    relation: &Relation,
    figures: Figures,
) -> Result<Vec<String>> {
    // The flows are those that will keep it up to date, whatever it starts from.
    let view = relation.view().expect("a view");
    let physical = view.physical.clone().filter(|_| view.seeds.is_empty());
    let unseeded = View { seeds: Vec::new(), physical, ..view.clone() };
    let graph = Arc::new(Graphs::default().of_view(catalog, catalog.next_id(), &unseeded));
    let report = match figures {
        Figures::None => None,
        Figures::Estimated => {
            let inputs = samples(host, caller, commit, catalog, &graph).await?;
            // With no rows, the figures would say nothing of the data to come.
            let has_rows = inputs.iter().any(|(id, it)| catalog.get(id.relation).is_some() && it.rows.count > 0.0);
            let (lent, graph, workers) = (host.clone(), graph.clone(), commit.members.len());
            let estimating = async move {
                let profile = estimate::profile(&lent, &graph, inputs, workers);
                let ready = estimate::time_to_ready(&graph, &profile, workers * lent.threads);
                Ok(has_rows.then_some(Report { profile, ready: Some(ready) }))
            };
            run_on(&host.reading, contain(estimating)).await?
        }
        Figures::Measured(id) => Some(Report { profile: measure(caller, commit, id).await?, ready: None }),
    };
    let mut teller = Teller { catalog, relation, graph: &graph, state: BTreeMap::new() };
    let mut lines = Vec::new();
    for flows in graph.flows.chunk_by(|a, b| a.stage == b.stage) {
        lines.push(format!("stage {}", flows[0].stage));
        for flow in flows {
            let (line, names) = teller.operator(flow);
            lines.push(format!("  {line}{}", report.as_ref().map_or_else(String::new, |it| it.of_flow(flow.number))));
            for sink in &flow.sinks {
                let size = report.as_ref().map_or_else(String::new, |it| it.of_arrangement(sink.target.id.index));
                lines.push(format!("    -> {}{size}", teller.sink(sink, names.clone())));
            }
        }
    }
    let donors = BTreeSet::from_iter(view.donors()).into_iter().filter_map(|donor| catalog.get(donor));
    lines.extend(donors.map(|donor| format!("starts from the state of {}", title(catalog, donor))));
    lines.extend(report.map(|report| report.summary()));
    Ok(lines)
}

/// A sample of each arrangement that a view's flows read and don't feed.
async fn samples(
    host: &Host,
    caller: &Arc<dyn Caller>,
    commit: &Commit,
    catalog: &Catalog,
    graph: &Graph,
) -> Result<BTreeMap<ArrangementId, Arranged>> {
    let inputs = graph.flows.iter().flat_map(|flow| flow.inputs.iter().filter(|input| input.relation != flow.view()));
    let samples = BTreeSet::from_iter(inputs.copied()).into_iter().map(async |id| {
        let layout = Graphs::default().get(catalog, id.relation).layout().clone();
        let columns = Vec::from_iter(0..layout.types().len());
        let Sample { rows, relation_rows, .. } =
            sample(host, caller, (commit, catalog), id.relation, columns, SAMPLE_ROWS).await?;
        let mut sample = if rows.is_empty() { layout.nothing() } else { Changes::of(&rows.to_batch(), 1) };
        if catalog.get(id.relation).and_then(|it| it.index()).is_some_and(|index| index.salting.is_some()) {
            *sample.columns.last_mut().expect("a salt") = Arc::new(Int32Array::from_value(0, sample.len()));
        }
        Ok((id, Arranged { rows: Rows { count: relation_rows as f64, sample }, key: layout.key_columns() }))
    });
    try_join_all(Vec::from_iter(samples)).await.map(BTreeMap::from_iter)
}

/// The sum of all workers' figures for a view.
async fn measure(caller: &Arc<dyn Caller>, commit: &Commit, view: RelationId) -> Result<Profile> {
    let parts = commit.members.iter().map(|it| caller.call(&it.address, Request(Ask::Profile(view, it.manifest))));
    let mut profile = Profile::default();
    for part in try_join_all(parts).await? {
        let Reply::Profile(part) = part.0 else { return Err(SqlState::INTERNAL.error("the wrong reply to a profile")) };
        profile.add(part);
    }
    Ok(profile)
}

struct Teller<'a> {
    catalog: &'a Catalog,
    relation: &'a Relation,
    graph: &'a Graph,
    /// What each of the view's own arrangements that has been fed so far is called, and its columns.
    state: BTreeMap<ArrangementId, (String, Names)>,
}

impl Teller<'_> {
    fn input(&self, id: ArrangementId) -> (String, Names) {
        match (self.state.get(&id), self.catalog.get(id.relation)) {
            (Some(own), _) => own.clone(),
            (None, Some(relation)) => (title(self.catalog, relation), names_of(relation)),
            _ if id.relation == RelationId::CLOCK => ("the clock".into(), vec!["now()".into()]),
            _ => ("one row".into(), Names::new()),
        }
    }

    fn key_len(&self, id: ArrangementId) -> usize {
        match self.state.contains_key(&id) {
            true => self.graph.layouts[id.index as usize].key().len(),
            false => Graphs::default().get(self.catalog, id.relation).layout().key().len(),
        }
    }

    /// What it does, and the columns that come of that.
    fn operator(&self, flow: &Flow) -> (String, Names) {
        let (mut titles, inputs): (Vec<_>, Vec<_>) = flow.inputs.iter().map(|&input| self.input(input)).unzip();
        for (input, FilterProject { filters, .. }) in flow.operator.filter_projects().iter().enumerate() {
            if !filters.is_empty() {
                let tested = filters.iter().flat_map(|filter| filter.expr().columns()).copied();
                titles[input] += &format!(", filtered on ({})", pick(&inputs[input], tested).join(", "));
            }
        }
        match &flow.operator {
            Operator::Pass(_) => (format!("scan {}", titles[0]), inputs.concat()),
            Operator::Pipeline(pipeline) if pipeline.is_refill => {
                (format!("refill the groups that run out from {}", titles[0]), inputs[0].clone())
            }
            Operator::Pipeline(_) => (format!("scan {}", titles[0]), inputs[0].clone()),
            Operator::Join(join) => {
                let [left_names, right_names] =
                    [0, 1].map(|side| pick(&inputs[side], join.filter_projects[side].columns.clone()));
                let right_names = if join.kind == JoinKind::Mark { vec!["matched".into()] } else { right_names };
                let kind = format!("{:?}", join.kind).to_lowercase();
                (format!("{kind} join: scan {}; look up {}", titles[0], titles[1]), [left_names, right_names].concat())
            }
            Operator::RangeJoin(join) => {
                let [left, right] = [0, 1].map(|side| pick(&inputs[side], 0..inputs[side].len() - 1));
                let right = if join.kind == JoinKind::Mark { vec!["matched".into()] } else { right };
                let kind = format!("{:?}", join.kind).to_lowercase();
                (format!("{kind} range join: scan {}; search {}", titles[0], titles[1]), [left, right].concat())
            }
            Operator::Reduce(reduce) => {
                let names = names_of_groups(reduce, &inputs, self.key_len(flow.inputs[0]));
                (format!("aggregate {}", titles.join(" and ")), names)
            }
            Operator::GroupJoin(join) => {
                let (mut names, mut rest) = (pick(&inputs[0], join.filter_project.columns.clone()), &inputs[1..]);
                for aggregate in &join.aggregates {
                    let own = rest.split_off(..aggregate.filter_projects.len()).expect("the aggregate's inputs");
                    names.extend(names_of_groups(aggregate, own, self.key_len(flow.inputs[0])));
                    names.push("matched".into());
                }
                (format!("group join: scan {}; aggregate {}", titles[0], titles[1..].join(" and ")), names)
            }
            Operator::Window(window) => {
                let added = window.functions.iter().map(|_| "window".into());
                (format!("window over {}", titles[0]), inputs[0].iter().cloned().chain(added).collect())
            }
            Operator::Compare(_) => {
                (format!("compare {} with the bound in {}", titles[0], titles[1]), inputs[0].clone())
            }
            Operator::Truncated(truncated) => {
                let added = ["winner", "running low", "run out", "rank"].map(String::from);
                let names = [&inputs[0][..inputs[0].len() - 1], &added].concat();
                (format!("top {} of {}", truncated.top_n.limit, titles[0]), names)
            }
            Operator::TopN(top_n) => {
                (format!("top {} of {}", top_n.limit, titles[0]), [inputs.concat(), vec!["rank".into()]].concat())
            }
        }
    }

    fn sink(&mut self, Sink { transforms, target }: &Sink, mut names: Names) -> String {
        let mut line = String::new();
        for transform in transforms {
            match transform {
                Transform::Filter(test) => line += &format!("filter on ({}) -> ", arguments(&names, test.expr())),
                Transform::Project(values) | Transform::ProjectMatched(_, values) => {
                    let value = |expr: &Expr| match expr {
                        Expr::Column(column) => name(&names, *column),
                        call => format!("f({})", arguments(&names, call)),
                    };
                    names = values.iter().map(|it| value(it.expr())).collect();
                }
                Transform::Measure(kept, measures) => {
                    let sums = measures.iter().map(|&measure| match measure {
                        Measure::Count(column) => format!("count({})", name(&names, column)),
                        Measure::Sum(column) => format!("sum({})", name(&names, column)),
                    });
                    names = pick(&names, kept.iter().copied()).into_iter().chain(sums).collect();
                }
                Transform::Unnest(kept, lists) => {
                    let elements = lists.iter().map(|list| format!("unnest({})", arguments(&names, list.expr())));
                    names = pick(&names, kept.iter().copied()).into_iter().chain(elements).collect();
                }
                Transform::Level(_) => names.push("level".into()),
                Transform::Spread | Transform::SpreadHot { .. } | Transform::Broadcast => names.push("shard".into()),
                Transform::Salt(_, salting) => {
                    let (count, verb) =
                        (salting.hot.len(), if salting.deal == Deal::Copies { "copy" } else { "spread" });
                    line += &format!("{verb} {count} hot key{} -> ", if count == 1 { "" } else { "s" });
                    names.push("shard".into());
                }
                Transform::Probe(probe) => {
                    let ((title, right), kind) = (self.input(probe.right), format!("{:?}", probe.kind).to_lowercase());
                    line +=
                        &format!("{kind} join on ({}) with {title} -> ", pick(&names, probe.key.clone()).join(", "));
                    names.extend(if probe.kind == JoinKind::Mark { vec!["matched".into()] } else { right });
                }
                Transform::Truncate(_) => {
                    line += "keep the best of each group -> ";
                    names.push("mark".into());
                }
                Transform::Bucket => names = vec!["bucket".into()],
                Transform::PairCount => names = vec!["pairs".into()],
                Transform::FailAbove(limit) => return format!("fail while the join has more than {limit} rows"),
                Transform::Unseen(width) => {
                    line += "keep the rows that no earlier level has -> ";
                    names.truncate(*width);
                }
                Transform::TooDeep(levels) if target.id.index == crate::graph::ERRORS => {
                    return format!("fail while the recursion has more than {levels} levels");
                }
                Transform::TooDeep(_) => return "have the view built again with more levels".into(),
                Transform::NotNull(_) => {}
            }
        }
        let is_index = self
            .graph
            .index_candidates
            .iter()
            .any(|(index_candidate, id)| *id == target.id && matches!(index_candidate.supply, Supply::Own(_)));
        let (title, note) = match target.id.index {
            0 => ("the result".into(), ""),
            _ if let Some((known, _)) = self.state.get(&target.id) => (known.clone(), ""),
            _ => (format!("state {}", self.state.len() + 1), if is_index { ", an index to be shared" } else { "" }),
        };
        if target.id.index == 0 {
            names = names_of(self.relation);
        } else {
            self.state.insert(target.id, (title.clone(), names.clone()));
        }
        let key = pick(&names, target.layout.key_columns()).join(", ");
        let verb = if target.layout.is_replicated() { "broadcast" } else { "exchange" };
        format!("{line}{verb} by ({key}) into {title} ({}){note}", names.join(", "))
    }
}

fn names_of_groups(reduce: &Reduce, inputs: &[Names], key_len: usize) -> Names {
    let readings = reduce.readings.iter().map(|&(input, reading)| match reading {
        Reading::Weight => "count(*)".into(),
        Reading::Percentile(column, _) => format!("percentile({})", name(&inputs[input], column)),
        Reading::Count(column) | Reading::Sum { sum: column, .. } | Reading::Value(column) => {
            name(&inputs[input], column)
        }
    });
    pick(&inputs[0], 0..key_len).into_iter().chain(readings).collect()
}

fn title(catalog: &Catalog, relation: &Relation) -> String {
    let prefix = match relation.index() {
        None => "",
        Some(_) if relation.is_named() => "index ",
        Some(index) if index.has_copies() => "the shared index, with copies of hot keys, of ",
        Some(index) if index.salting.is_some() => "the shared index, with hot keys spread, of ",
        Some(_) => "the shared index of ",
    };
    format!("{prefix}{}", catalog.describe(relation))
}

fn names_of(relation: &Relation) -> Names {
    let salt = relation.index().and_then(|index| index.salting.as_ref()).map(|_| "shard".into());
    relation.columns.iter().map(|column| column.name.clone()).chain(salt).collect()
}

/// The engine adds some columns of its own.
fn name(names: &Names, column: usize) -> String {
    names.get(column).cloned().unwrap_or_else(|| format!("#{}", column + 1))
}

fn pick(names: &Names, columns: impl IntoIterator<Item = usize>) -> Names {
    columns.into_iter().map(|column| name(names, column)).collect()
}

fn arguments(names: &Names, expr: &Expr) -> String {
    pick(names, expr.columns().iter().copied()).join(", ")
}
