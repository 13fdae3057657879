//! Holding many executions of one statement at once, as a driver's batch sends them.
//!
//! Each concerns one key, so only those of the same key must keep their order. The first executions of all keys are therefore one
//! [`Step`], the second executions another, and so on. All rows are looked up together beforehand.
//!
//! Nothing is held unless all executions succeed. Otherwise they are run one by one, which gives the first error its place.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::UInt32Array;
use arrow::compute::{not, take};
use seamline_core::memory::metered;
use seamline_core::write::{Operation, Put, RowKey, Step, Write};
use seamline_core::{Changes, Result, SqlState};
use seamline_sql::{Context, Parsed, RowWrites, SqlCompiler};

use super::columns::only_keys;
use super::dml::{DmlExecutor, Effect};
use super::write_set::WriteSet;
use crate::counters::COUNTERS;
use crate::session::{Interrupt, Parameter, Session};

/// Consecutive executions of one text.
pub struct Batch {
    /// A driver may prepare the text for several types of parameters. Each such statement has a row of values for each of its executions.
    pub parts: Vec<(Parsed, Vec<Parameter>)>,
    /// For each execution, the index of its part and of its row there.
    pub order: Vec<(usize, usize)>,
}

impl Batch {
    /// The statement and the parameters of the execution at this place of the `order`.
    pub fn execution(&self, (part, row): (usize, usize)) -> (Parsed, Vec<Parameter>) {
        let (parsed, parameters) = &self.parts[part];
        // A slice would keep, and count for, all the others' values.
        let value =
            |(ty, values): &Parameter| (*ty, take(values, &UInt32Array::from(vec![row as u32]), None).expect("a row"));
        (parsed.clone(), parameters.iter().map(value).collect())
    }
}

/// What the executions of a batch do to a table.
#[derive(Default)]
struct Outcome {
    effects: Vec<Effect>,
    /// The keys that they make [recomputed](super::table::Recomputed).
    recomputed: BTreeSet<RowKey>,
    /// Whether each has written its row.
    has_written: Vec<bool>,
}

impl Session {
    /// Holds a batch, and says of each execution whether it counts a row. `None` means that it has done nothing.
    pub async fn execute_batch(&mut self, batch: &Arc<Batch>, interrupt: &Interrupt) -> Result<Option<Vec<bool>>> {
        self.is_last = false;
        if !self.holds_changes() || self.transaction().is_isolated() {
            return Ok(None);
        }
        match interrupt.guard(self.hold_batch(batch.clone())).await {
            Err(error) if error.state == SqlState::UNAVAILABLE => Err(error),
            counts => Ok(counts.ok().flatten()),
        }
    }

    async fn hold_batch(&mut self, batch: Arc<Batch>) -> Result<Option<Vec<bool>>> {
        // The first is planned as any statement is, for the checks that hold of them all.
        let ((parsed, parameters), count) = (batch.execution(batch.order[0]), batch.order.len());
        self.admit(&parsed)?;
        self.transaction().has_statements = true;
        let (_, snapshot) = self.plan(&parsed, parameters).await?;
        let shared = batch.clone();
        let planning = move |context: &Context| {
            let parts = shared.parts.iter().map(|(parsed, parameters)| parsed.plan_for_each(context, parameters));
            let Some(parts) = parts.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
            Ok(Some((RowWrites::rows(&parts, &shared.order)?, parts)))
        };
        let Some((put, parts)) = self.in_context(snapshot.catalog().clone(), &*snapshot, planning).await? else {
            return Ok(None);
        };
        let mut write = Write::Put(put);
        if let Operation::Put | Operation::Insert(_) = parts[0].operation {
            self.serials().assign(&mut write, &*self.cluster, &*snapshot).await?;
        }
        drop(snapshot);
        let counts = match (write, &parts[0].operation) {
            (write, Operation::Put) => self.hold(write, false).await.map(|_| Some(vec![true; count]))?,
            (Write::Put(put), _) => self.hold_steps(put, parts, batch).await?,
            _ => unreachable!("it was made a put"),
        };
        if counts.is_some() {
            self.transaction().held.statements += count - 1;
            COUNTERS.statements.inc_by(count as u64 - 1);
        }
        Ok(counts)
    }

    /// Holds executions that look at what their keys have. The `put` has a row for each.
    async fn hold_steps(&mut self, put: Put, parts: Vec<RowWrites>, batch: Arc<Batch>) -> Result<Option<Vec<bool>>> {
        let (commit, Put { table: id, rows, binding, .. }) = (self.snapshot().await?, put);
        let held = &mut self.transaction().held;
        let catalog = held.catalog(commit.catalog()).await?;
        binding.check(&catalog)?;
        held.check_bulk_columns(&catalog, id)?;
        let (table, bytes_left) = (held.table(&catalog, id).await?, held.bytes_left().unwrap_or(0));
        let running = async move {
            let executor = DmlExecutor { table: &table, snapshot: &commit, bytes_left };
            executor.run_each(&Changes::of(&rows, 1), &parts, &batch.order).await
        };
        let Some(Outcome { effects, mut recomputed, has_written }) = self.evaluate(running).await? else {
            return Ok(None);
        };
        self.transaction().held.reserve(effects.iter().map(WriteSet::bytes_of).sum()).await?;
        let savepoints = self.begin_change();
        let held = &mut self.transaction().held;
        held.statements_before_read = held.statements;
        let writes = held.write_set(&catalog, id, binding, savepoints);
        for effect in effects {
            writes.dml(savepoints, effect, std::mem::take(&mut recomputed).into_iter().collect(), None);
        }
        Ok(Some(has_written))
    }
}

impl DmlExecutor<'_> {
    /// Runs the operation of one of `parts` on each of `rows`, unless one changes its key.
    async fn run_each(
        mut self,
        rows: &Changes,
        parts: &[RowWrites],
        order: &[(usize, usize)],
    ) -> Result<Option<Outcome>> {
        let (table, mut current) = (self.table, self.table.own.blank());
        let distinct = self.first_of_each_key(rows)?;
        current.put(&self.look_up(&distinct).await?)?;

        // The executions of each step, by how many earlier ones have the same key, and by their part.
        let (keys, mut earlier, mut steps) = (current.keys_of(rows)?, BTreeMap::new(), BTreeMap::<_, Vec<u32>>::new());
        for ((execution, key), (part, _)) in (0..).zip(&keys).zip(order) {
            let rank = *earlier.entry(key).and_modify(|count| *count += 1).or_insert(0);
            steps.entry((rank, *part)).or_default().push(execution);
        }
        let (mut outcome, mut written_keys) =
            (Outcome { has_written: vec![false; keys.len()], ..Outcome::default() }, BTreeSet::new());
        for ((_, part), executions) in steps {
            let (RowWrites { operation, parameters, .. }, mut own) =
                (&parts[part], rows.take(&executions.clone().into()));
            let places = UInt32Array::from_iter_values(executions.iter().map(|&it| order[it as usize].1 as u32));
            for values in parameters {
                own.columns.push(take(values, &places, None)?);
            }
            let old = current.get(&current.keys_of(&own)?)?;
            let (old, mut written) = metered(|| operation.results(&own, &old, &SqlCompiler))??;
            self.charge(written.bytes())?;
            let targets = current.keys_of(&old)?;
            if current.keys_of(&written)? != targets {
                return Ok(None);
            } else if let Operation::Delete(_) = operation {
                written = only_keys(&table.relation, &written);
            }
            current.put(&written)?;

            let is_first = |key: &RowKey| !table.own.knows(key) && written_keys.insert(key.clone());
            let read = old.filter(&Vec::from_iter(targets.iter().map(is_first)).into());
            outcome.recomputed.extend(current.keys_of(&read)?);
            let targets = BTreeSet::from_iter(targets);
            let is_written = executions.iter().map(|&it| targets.contains(&keys[it as usize])).collect();
            executions.iter().for_each(|&it| outcome.has_written[it as usize] = targets.contains(&keys[it as usize]));
            if operation.expressions().0.is_some() {
                // The values of the rows that have been passed over have decided that.
                let passed_over = own.filter(&not(&is_written)?);
                current.keys_of(&passed_over)?.iter().for_each(|key| _ = outcome.recomputed.remove(key));
                table.fix(&passed_over)?;
            }
            let step = Step { rows: own.filter(&is_written), operation: operation.clone() };
            outcome.effects.push(Effect { read, written, step: Some(step) });
        }
        Ok(Some(outcome))
    }
}
