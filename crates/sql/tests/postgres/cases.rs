//! The files in `cases/`: a statement on each line, and after it what it gives.
//!
//! Lines that start with `>` are PostgreSQL's own answers. To record them again, or for new statements, run with
//! `RECORD_FROM="host=127.0.0.1 user=postgres"`, naming a scratch PostgreSQL 15 in the `C.utf8` locale. Lines that start
//! with `!` are written by hand, where Seamline is meant to differ.
//!
//! Each query is also tried as a view, which must give the same answer or be refused. In the files of `ALL_VIEWS`, none may be.

use std::fs;
use std::path::Path;

use seamline_core::SqlState;
use seamline_sql::Type;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::{Answer, Memory, execute};

const ALL_VIEWS: [&str; 5] = ["views", "statistics", "ties", "guards", "ranges"];

fn is_query(sql: &str) -> bool {
    ["SELECT", "WITH", "VALUES", "("].iter().any(|start| sql.starts_with(start))
}

/// Whether it ends with an `ORDER BY` of its own.
fn is_ordered(sql: &str) -> bool {
    sql.rsplit_once("ORDER BY").is_some_and(|(_, after)| after.matches('(').count() == after.matches(')').count())
}

fn lines(answer: Result<Answer, String>, sorted: bool) -> Vec<String> {
    let Answer { columns, rows } = match answer {
        Ok(answer) => answer,
        Err(state) => return vec![format!("error {state}")],
    };
    let column = |(name, oid, modifier): &(String, u32, i32)| {
        let ty = Type::from_oid(*oid).map_or(oid.to_string(), |ty| ty.to_string());
        if *modifier < 0 { format!("{name}: {ty}") } else { format!("{name}: {ty}/{modifier}") }
    };
    let row = |row: &Vec<Option<String>>| {
        row.iter().map(|value| value.as_deref().unwrap_or("NULL")).collect::<Vec<_>>().join(" | ")
    };
    let mut rows: Vec<_> = rows.iter().map(|values| row(values).replace('\n', "\\n").trim_end().to_owned()).collect();
    if sorted {
        rows.sort();
    }
    let header = columns.iter().map(column).collect::<Vec<_>>().join(" | ");
    (!columns.is_empty()).then_some(header).into_iter().chain(rows).collect()
}

async fn ask_postgres(client: &Client, sql: &str) -> Result<Answer, tokio_postgres::Error> {
    let sql = sql.replace("MATERIALIZED VIEW", "VIEW");
    let rows = client.simple_query(&sql).await?.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|index| row.get(index).map(String::from)).collect()),
        _ => None,
    });
    let mut answer = Answer { columns: Vec::new(), rows: rows.collect() };
    if is_query(&sql) {
        let statement = client.prepare(&sql).await?;
        answer.columns.extend(
            statement
                .columns()
                .iter()
                .map(|column| (column.name().into(), column.type_().oid(), column.type_modifier())),
        );
    }
    Ok(answer)
}

async fn record(path: &Path, server: &str) {
    let (client, connection) = tokio_postgres::connect(server, NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute("SET search_path = pg_temp; SET timezone = 'UTC'").await.unwrap();
    let (text, mut recorded) = (fs::read_to_string(path).unwrap(), String::new());
    let mut kept = text.lines().filter(|line| !line.starts_with('>')).peekable();
    while let Some(line) = kept.next() {
        recorded += &format!("{line}\n");
        if !(line.is_empty() || line.starts_with(['#', '!']) || kept.peek().is_some_and(|next| next.starts_with('!'))) {
            let answer = ask_postgres(&client, line).await.map_err(|error| error.code().unwrap().code().to_owned());
            recorded.extend(
                lines(answer, !is_ordered(line)).iter().map(|line| format!("> {line}").trim_end().to_owned() + "\n"),
            );
        }
    }
    fs::write(path, recorded).unwrap();
}

/// The query's rows by way of a view, unless it is refused as one.
async fn through_view(memory: &Memory, sql: &str, width: usize) -> Option<Result<Answer, String>> {
    let names: Vec<_> = (0..width.max(1)).map(|index| format!("c{index}")).collect();
    let create = format!("CREATE MATERIALIZED VIEW tried ({}) AS {sql}", names.join(", "));
    match execute(&mut memory.clone(), &format!("{create}; SELECT * FROM tried")).await {
        Err(error) if error.state == SqlState::NOT_SUPPORTED => None,
        answer => Some(answer.map_err(|error| error.state.as_str().into())),
    }
}

async fn check(name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/postgres/cases/{name}.txt"));
    // Recording takes the expected answers from PostgreSQL itself; the gain was not measured. Off because it needs a
    // server, and rewrites the files. Turn it on after adding statements. See journal/sql.md.
    if let Ok(server) = std::env::var("RECORD_FROM") {
        record(&path, &server).await;
    }
    let (text, mut memory, mut failures) = (fs::read_to_string(&path).unwrap(), Memory::default(), String::new());
    let mut script = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).peekable();
    while let Some(sql) = script.next() {
        let expected = std::iter::from_fn(|| script.next_if(|line| line.starts_with(['>', '!'])));
        let mut expected: Vec<_> = expected.map(|line| line.get(2..).unwrap_or_default()).collect();
        let answer = execute(&mut memory, sql).await;
        let (width, error) = (answer.as_ref().map_or(0, |answer| answer.columns.len()), answer.as_ref().err().cloned());
        let got = lines(answer.map_err(|error| error.state.as_str().into()), !is_ordered(sql));
        if got != expected {
            failures += &format!("\n{sql}\n  expected {expected:?}\n  got      {got:?} {error:?}\n");
        } else if is_query(sql) && (width > 0 || ALL_VIEWS.contains(&name)) {
            let header = usize::from(width > 0);
            expected[header..].sort();
            match through_view(&memory, sql, width).await.map(|answer| lines(answer, true)) {
                Some(got) if got[header..] == expected[header..] => {}
                None if !ALL_VIEWS.contains(&name) => {}
                got => failures += &format!("\n{sql}\n  expected  {expected:?}\n  as a view {got:?}\n"),
            }
        }
    }
    assert!(failures.is_empty(), "{failures}");
}

macro_rules! files {
    ($($name:ident),*) => {$(
        #[tokio::test]
        async fn $name() {
            check(stringify!($name)).await;
        }
    )*};
}

files!(
    arrays, functions, sets, json, numbers, strings, times, queries, views, ties, guards, ranges, statements,
    statistics, volatile, groups, syntax
);
