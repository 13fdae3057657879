//! Fails when a function's results change without an entry in `REVISIONS`, which would leave existing views wrong.
//!
//! `meanings/values.txt` has lists of inputs, and `meanings/calls.txt` a call on each line. `{text}` in a call stands for each
//! value of that list, and `{T}` for those of each type in turn. Before each call stand two digests: of its results, and of the
//! [versioned] parts that it uses. The first may change only together with the second.
//!
//! After adding a call or a revision, run this with `RECORD_MEANINGS=1`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use arrow::array::{Array, AsArray, RecordBatch};
use seamline_core::expr::Compiler;
use seamline_core::ipc::batch_of;
use seamline_core::semantics::versioned;
use seamline_sql::{SqlCompiler, Statement, Type, parse};

use crate::{Command, Context, Memory, context, execute};

const VALUES: &str = include_str!("meanings/values.txt");
/// Of more combinations of arguments, a fixed sample is tried.
const MOST_ROWS: usize = 1500;
/// A prime, by which the sample steps through the combinations.
const STRIDE: usize = 1_000_003;
/// How many rows an aggregate or a window function gets at a time.
const GROUP_ROWS: usize = 4;
/// Marks a call that is made in a session with daylight saving time.
const IN_A_ZONE: &str = "/* in a zone */";

/// The functions that no view has, or only one on a followed table or with a join on ranges or arrays.
const OUT_OF_REACH: &str = "Arrays.Common Arrays.Distinct \
    Arrays.Lookup Documents.RequireKeyOrder ErrorOf Foreseen Packed Parameter Position Random Required \
    Strings.RequireAscii Strings.RequireNoneOf Strings.RequireSingleBytes Strings.RequireWholeName \
    UnsupportedOnError";

/// One line of `values.txt`: a name, a type unless that is the name, and the values between bars.
struct List {
    name: &'static str,
    sql_type: &'static str,
    values: Vec<Option<&'static str>>,
}

fn lists() -> Vec<List> {
    let list = |line: &'static str| {
        let (head, values) = line.split_once(": ").unwrap();
        let (name, sql_type) = head.split_once(" as ").unwrap_or((head, head));
        List { name, sql_type, values: values.split(" | ").map(Some).chain([None]).collect() }
    };
    VALUES.lines().map(list).collect()
}

fn combinations(arguments: &[&List]) -> RecordBatch {
    let total: usize = arguments.iter().map(|it| it.values.len()).product();
    let (rows, mut period) = (total.min(MOST_ROWS), 1);
    let column = |list: &&List| {
        let step = period;
        period *= list.values.len();
        let values = (0..rows).map(|row| list.values[row * STRIDE % total / step % list.values.len()]);
        Type::named(list.sql_type).unwrap().parse(values).unwrap()
    };
    batch_of(arguments.iter().map(column).collect(), rows)
}

/// What a call gives, and what it takes to give that.
#[derive(Default)]
struct Meaning {
    results: crc32fast::Hasher,
    parts: BTreeSet<String>,
}

impl Meaning {
    async fn of(call: &str, lists: &[List]) -> Self {
        let mut meaning = Self::default();
        let types = lists.iter().filter(|it| it.name == it.sql_type);
        for call in BTreeSet::from_iter(types.map(|it| call.replace("{T}", &format!("{{{}}}", it.name)))) {
            meaning.add(call, lists).await;
        }
        assert!(!meaning.parts.is_empty(), "no view takes {call}");
        meaning
    }

    /// Adds a call with one type for each argument, unless no view takes that.
    async fn add(&mut self, mut call: String, lists: &[List]) {
        let mut arguments = Vec::new();
        for (list, hole) in lists.iter().map(|it| (it, format!("{{{}}}", it.name))) {
            while call.contains(&hole) {
                call = call.replacen(&hole, &format!("a{}", arguments.len()), 1);
                arguments.push(list);
            }
        }
        let columns = Vec::from_iter(arguments.iter().enumerate().map(|(at, it)| format!("a{at} {}", it.sql_type)));
        let mut memory = Memory::default();
        execute(&mut memory, &format!("CREATE TABLE inputs ({})", columns.join(", "))).await.unwrap();
        let setting = &|name: &str| (name == "timezone" && call.contains(IN_A_ZONE)).then(|| "Europe/Berlin".into());
        let create =
            parse(&format!("CREATE MATERIALIZED VIEW results AS SELECT {call} AS result FROM inputs")).unwrap();
        let planned = create[0].plan(&Context { setting, ..context(&memory) }, &[]);
        let Ok(Statement::CreateView(Command::Create { relation, .. })) = planned else { return };

        let ty = Type::of(&relation.columns[0]);
        self.parts.extend(relation.view().unwrap().plan.expressions().into_iter().flat_map(|it| SqlCompiler.parts(it)));
        memory.create(relation);
        let [table, view] = ["inputs", "results"].map(|name| memory.catalog.find(name).unwrap().0);
        let inputs = combinations(&arguments);
        let size = if call.contains("/* of groups */") { GROUP_ROWS.min(inputs.num_rows()) } else { 1 };
        for start in 0..=inputs.num_rows() - size {
            memory.set_rows(table, inputs.slice(start, size));
            let printed = memory.rows(view).map(|rows| {
                let (values, stored) = (rows.column(0), rows.column(0).as_binary_opt::<i32>());
                let print = |row| format!("{:?} {:?}", ty.to_text(values, row), stored.map(|it| it.value(row)));
                let mut printed = Vec::from_iter((0..values.len()).filter(|&row| values.is_valid(row)).map(print));
                printed.sort();
                (printed, values.null_count())
            });
            self.results.update(format!("{:?}", printed.as_ref().map_err(|error| error.state.as_str())).as_bytes());
        }
    }

    fn digests(&self) -> [String; 2] {
        let parts = Vec::from_iter(self.parts.iter().map(|part| versioned(part))).join(",");
        [self.results.clone().finalize(), crc32fast::hash(parts.as_bytes())].map(|digest| format!("{digest:08x}"))
    }
}

/// The names of all functions, such as `Strings.Trim`, by the newest description of the stored types.
fn all_functions() -> BTreeSet<String> {
    let formats = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/formats")).unwrap();
    let description = fs::read_to_string(formats.map(|it| it.unwrap().path()).max().unwrap()).unwrap();
    let variants = |of: &str| {
        let rests = description.lines().filter_map(|line| line.strip_prefix(&format!("named sql/{of}::")));
        Vec::from_iter(rests.filter_map(|rest| rest.split_once(' ')).filter(|(name, _)| !name.contains('.')))
    };
    let members = |(name, holds): (&str, &str)| match holds == format!("({name})") {
        true => Vec::from_iter(variants(name).into_iter().map(|(member, _)| format!("{name}.{member}"))),
        false => vec![name.to_owned()],
    };
    variants("Function").into_iter().flat_map(members).collect()
}

#[tokio::test]
async fn results_change_only_with_a_revision() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/postgres/meanings/calls.txt");
    let (recorded, lists) = (fs::read_to_string(&path).unwrap(), lists());
    let (mut present, mut unrevised, mut uncalled) = (String::new(), String::new(), all_functions());
    for line in recorded.lines() {
        let (digests, call) = line.split_once('\t').unwrap_or(("", line));
        let meaning = Meaning::of(call, &lists).await;
        let [results, parts] = meaning.digests();
        if digests.ends_with(&parts) && !digests.starts_with(&results) {
            unrevised += &format!("\n{call}, which uses {:?}", meaning.parts);
        }
        present += &format!("{results} {parts}\t{call}\n");
        let is_called =
            |name: &str| meaning.parts.iter().any(|it| format!("{it}.").starts_with(&format!("function {name}.")));
        uncalled.retain(|name| !is_called(name));
    }
    assert!(unrevised.is_empty(), "these have other results, so count what has changed in REVISIONS:{unrevised}");
    // Recording rewrites the digests; it gains no speed. Off because it changes a file. Turn it on after adding a call or a
    // revision. See journal/stored-plans.md.
    match std::env::var_os("RECORD_MEANINGS") {
        Some(_) => fs::write(path, present).unwrap(),
        None => assert!(present == recorded, "calls or their parts have changed, so run with RECORD_MEANINGS=1"),
    }
    assert_eq!(Vec::from_iter(uncalled), Vec::from_iter(OUT_OF_REACH.split_whitespace()), "each function needs a call");
}
