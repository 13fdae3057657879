//! SQL against PostgreSQL's recorded answers, on a cluster in memory.

mod cases;
mod expiry;
mod failures;
mod ingest;
mod meanings;
mod memory;
mod plans;

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use futures::TryStreamExt;
use seamline_core::Result;
use seamline_core::cluster::{Command, Snapshot};
use seamline_sql::{Context, Statement, parse};

use self::memory::Memory;

#[derive(Debug, Default)]
struct Answer {
    /// The name, OID and modifier of each.
    columns: Vec<(String, u32, i32)>,
    rows: Vec<Vec<Option<String>>>,
}

fn context(memory: &Memory) -> Context<'_> {
    Context {
        catalog: &memory.catalog,
        epoch: memory.epoch(),
        epoch_time: memory.time(),
        now: UNIX_EPOCH,
        setting: &|_| None,
        actor: seamline_core::login::Actor::ANONYMOUS,
        pid: 1,
    }
}

/// Runs some statements, and gives the last one's answer.
async fn execute(memory: &mut Memory, sql: &str) -> Result<Answer> {
    let mut answer = Answer::default();
    for parsed in parse(sql)? {
        let (statement, cluster) = (parsed.plan(&context(memory), &[])?, Arc::new(memory.clone()));
        match statement {
            Statement::Query(query) => {
                let fields = query.fields().to_vec();
                answer.columns =
                    fields.iter().map(|field| (field.name.clone(), field.ty.oid(), field.ty.modifier())).collect();
                let mut batches = query.run(cluster.clone(), cluster).await?;
                while let Some(batch) = batches.try_next().await? {
                    for row in 0..batch.num_rows() {
                        let values = fields.iter().zip(batch.columns()).map(|(field, column)| {
                            assert_eq!(*column.data_type(), field.ty.data_type(), "{sql}");
                            let mut text = column.is_valid(row).then(String::new)?;
                            field.ty.print(column, row, &mut text);
                            Some(text)
                        });
                        answer.rows.push(values.collect());
                    }
                }
            }
            Statement::Mutation(mutation) => memory
                .apply(mutation.into_write(cluster.clone(), cluster, Arc::default(), Default::default()).await?.0)?,
            Statement::Command(Command::Create { relation, .. })
            | Statement::CreateView(Command::Create { relation, .. }) => memory.create(relation),
            _ => {}
        }
    }
    Ok(answer)
}
