//! `seamline status`: a few system views, from whichever worker answers.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::Write as _;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use seamline_client::{Target, local_url};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::up::listing::Listing;

/// For one worker. It is longer than the worker waits for the log or the leader, so that its reason is heard.
const TIMEOUT: Duration = Duration::from_secs(10);
/// For each section after the nodes. Those need the store, and must not hide why that stalls commits.
const SECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The most rows of a section, so that all fit a screen. Each query puts those first that need attention.
const MAX_ROWS: usize = 6;

const SECTIONS: [(&str, &str); 4] = [
    (
        "Nodes",
        "SELECT name, role, state, is_leader, partitions, sql_address, http_address, error FROM seamline.nodes \
         ORDER BY error IS NULL, state IN ('active', 'standby'), name",
    ),
    (
        "Sources",
        "SELECT table_name, connector, \
         CASE WHEN state = 'running' AND u.name IS NOT NULL THEN 'unreadable' ELSE state END AS state, \
         rejected, s.error, rejected_example FROM seamline.sources s LEFT JOIN seamline.unreadable u ON u.name = table_name \
         ORDER BY s.error IS NULL, u.name IS NULL, rejected = 0, s.state = 'running', table_name",
    ),
    (
        "Views",
        "SELECT name, CASE WHEN state = 'ready' AND sqlstate IS NOT NULL THEN 'unreadable' \
         WHEN trailing THEN 'trailing' ELSE state END AS state, \
         round(staleness_seconds::numeric, 1) AS staleness_s, round(100 * cpu_cores) AS cpu_percent, \
         pg_size_pretty(stored_bytes) AS stored, \
         CASE state WHEN 'backfilling' THEN rows_scanned || ' of ' || rows_total END AS rows_scanned, \
         round(nullif(eta_seconds, 0)) AS eta_s, throttled_by, v.error \
         FROM seamline.views v LEFT JOIN seamline.unreadable USING (name) \
         ORDER BY sqlstate IS NULL, NOT trailing, v.state, CASE WHEN sqlstate IS NULL THEN cpu_cores END DESC NULLS LAST, name",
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
    /// List every node, source and view, and not just the few that need attention or cost the most
    #[arg(long)]
    all: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Options { dir, connect, all }: Options) -> Result<()> {
    let urls = match connect {
        Some(url) => vec![url],
        None => {
            let advice = || format!("no cluster is running in {}; give its --dir, or --connect URL", dir.display());
            Listing::read(&dir)
                .with_context(advice)?
                .nodes
                .into_iter()
                .filter_map(|node| node.sql.as_deref().map(local_url))
                .collect()
        }
    };
    let mut failure = anyhow!("the cluster has no workers");
    for url in urls {
        let worker = Target::parse(&url)?;
        match tokio::time::timeout(TIMEOUT, report(&worker, all))
            .await
            .unwrap_or_else(|_| Err(anyhow!("it took too long")))
        {
            Ok(report) => return Ok(std::io::stdout().write_all(report.as_bytes())?),
            Err(error) => failure = error.context(format!("no worker answers, the last being {worker}")),
        }
    }
    Err(failure)
}

async fn report(worker: &Target, all: bool) -> Result<String> {
    let (client, mut out) = (worker.sql().await?, String::new());
    for (title, sql) in SECTIONS {
        let mut rows = if out.is_empty() {
            query(&client, sql).await?
        } else {
            let answer = tokio::time::timeout(SECTION_TIMEOUT, query(&client, sql)).await;
            let rows = answer.unwrap_or_else(|_| Err(anyhow!("it takes too long")));
            rows.unwrap_or_else(|error| vec![vec![format!("not available: {error:#}")]])
        };
        write!(out, "{}{title}{}", if out.is_empty() { "" } else { "\n" }, count_states(&rows))?;
        if !all && rows.len() > 1 + MAX_ROWS {
            write!(out, " ({MAX_ROWS} of {} shown; --all lists them)", rows.len() - 1)?;
            rows.truncate(1 + MAX_ROWS);
        }
        writeln!(out)?;
        remove_empty_columns(&mut rows);
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
        let widths: Vec<_> = (0..rows.first().map_or(0, Vec::len)).map(width).collect();
        for row in &rows {
            let line: String = row.iter().zip(&widths).map(|(cell, &width)| format!("  {cell:<width$}")).collect();
            writeln!(out, "{}", line.trim_end())?;
        }
    }
    Ok(out)
}

/// How many rows have each value of the column `state`, if there is one, as in `: 3 queued, 897 ready`.
fn count_states(rows: &[Vec<String>]) -> String {
    let Some(column) = rows[0].iter().position(|name| name == "state") else { return String::new() };
    let mut counts = BTreeMap::<_, usize>::new();
    rows[1..].iter().for_each(|row| *counts.entry(&row[column]).or_default() += 1);
    let counts = Vec::from_iter(counts.into_iter().map(|(state, count)| format!("{count} {state}")));
    format!(": {}", if counts.is_empty() { "none".into() } else { counts.join(", ") })
}

/// Removes the columns that have nothing but their names. A lone cell is a message, and stays.
fn remove_empty_columns(rows: &mut Vec<Vec<String>>) {
    let width = rows[0].len();
    for column in (0..width).rev() {
        if width > 1 && rows[1..].iter().all(|row| row[column].is_empty()) {
            rows.iter_mut().for_each(|row| _ = row.remove(column));
        }
    }
    rows.retain(|row| !row.is_empty());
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
