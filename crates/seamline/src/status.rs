//! `seamline status`: a few system views, from whichever worker answers.

use std::fmt::Write as _;
use std::io::Write as _;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use seamline_client::Target;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::up::listing::Listing;

/// For one worker. It is longer than the worker waits for the log or the leader, so that its reason is heard.
const TIMEOUT: Duration = Duration::from_secs(10);
/// For each section after the nodes. Those need the store, and must not hide why that stalls commits.
const SECTION_TIMEOUT: Duration = Duration::from_secs(2);

const SECTIONS: [(&str, &str); 4] = [
    (
        "Nodes",
        "SELECT name, role, state, is_leader, partitions, sql_address, http_address, error FROM seamline.nodes ORDER BY name",
    ),
    (
        "Sources",
        "SELECT table_name, connector, state, rejected, error, rejected_example FROM seamline.sources ORDER BY table_name",
    ),
    (
        "Views",
        "SELECT name, state, trailing, rows_scanned, rows_total, round(eta_seconds) AS eta_seconds, throttled_by, \
         round(100 * cpu_cores) AS cpu_percent, stored_bytes, error FROM seamline.views ORDER BY name",
    ),
    (
        "Latest commits",
        "SELECT epoch, barrier_at, committed_at, row_count FROM seamline.commits ORDER BY epoch DESC LIMIT 3",
    ),
];

#[derive(clap::Args)]
pub struct Options {
    /// The folder of a cluster that `seamline up` runs
    #[arg(long, default_value = ".seamline")]
    dir: PathBuf,
    /// The PostgreSQL URL of any worker, instead. Either way, PGPASSWORD can give the password
    #[arg(long, value_name = "URL", conflicts_with = "dir")]
    connect: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Options { dir, connect }: Options) -> Result<()> {
    let urls = match connect {
        Some(url) => vec![url],
        None => {
            let advice = || format!("no cluster is running in {}; give its --dir, or --connect URL", dir.display());
            Listing::read(&dir).with_context(advice)?.nodes.into_iter().filter_map(|node| node.sql).collect()
        }
    };
    let mut failure = anyhow!("the cluster has no workers");
    for url in urls {
        let worker = Target::parse(&url)?;
        match tokio::time::timeout(TIMEOUT, report(&worker)).await.unwrap_or_else(|_| Err(anyhow!("it took too long")))
        {
            Ok(report) => return Ok(std::io::stdout().write_all(report.as_bytes())?),
            Err(error) => failure = error.context(format!("no worker answers, the last being {worker}")),
        }
    }
    Err(failure)
}

async fn report(worker: &Target) -> Result<String> {
    let (client, mut out) = (worker.sql().await?, String::new());
    for (title, sql) in SECTIONS {
        let rows = if out.is_empty() {
            query(&client, sql).await?
        } else {
            let answer = tokio::time::timeout(SECTION_TIMEOUT, query(&client, sql)).await;
            let rows = answer.unwrap_or_else(|_| Err(anyhow!("it takes too long")));
            rows.unwrap_or_else(|error| vec![vec![format!("not available: {error:#}")]])
        };
        writeln!(out, "{title}")?;
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
        let widths: Vec<_> = (0..rows.first().map_or(0, Vec::len)).map(width).collect();
        for row in &rows {
            let line: String = row.iter().zip(&widths).map(|(cell, &width)| format!("  {cell:<width$}")).collect();
            writeln!(out, "{}", line.trim_end())?;
        }
        writeln!(out)?;
    }
    Ok(out)
}

/// A query's column names and then its rows, as text.
async fn query(client: &Client, sql: &str) -> Result<Vec<Vec<String>>> {
    let lines = client.simple_query(sql).await?.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::RowDescription(columns) => {
            Some(columns.iter().map(|column| column.name().to_owned()).collect())
        }
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).unwrap_or("").to_owned()).collect()),
        _ => None,
    });
    Ok(lines.collect())
}
