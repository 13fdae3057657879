//! The expressions that the planner takes to be infallible are so at the ends of their types' ranges.

use seamline_core::cluster::Command;
use seamline_sql::{Statement, parse};

use crate::{Context, Memory, context, execute};

const INPUTS: &str = r#"
    CREATE TABLE inputs (at timestamptz, local timestamp, day date, span interval, n int, x float8, word text, doc jsonb, raw json);
    INSERT INTO inputs VALUES
    ('4714-11-24 00:00+00 BC', '4714-11-24 BC', '4714-11-24 BC', '-178000000 years', -2147483648, '-Infinity', '', 'null', '1'),
    ('4714-11-30 23:59+00 BC', '4714-11-30 BC', '4714-11-30 BC', '-2147483648 days', 0, 'NaN', 'ɐß😀', '[[], 1e400]', '[]'),
    ('262142-12-31 23:59:59.999999+00', '262142-12-31 23:59:59.999999', '262142-12-31', '178000000 years 2147483647 days',
        2147483647, 1.7e308, ' a,b ', '{"a": {"b": ["\n"]}}', '{"a": "\u0000"}'),
    (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"#;

/// Whether the planner says that `value` can fail in a session of this time `zone`, and whether it does on the inputs.
async fn verdicts(value: &str, zone: &'static str) -> (bool, bool) {
    let mut memory = Memory::default();
    execute(&mut memory, INPUTS).await.unwrap();
    let setting = &|name: &str| (name == "timezone").then(|| zone.into());
    let create = parse(&format!("CREATE MATERIALIZED VIEW results AS SELECT {value} AS result FROM inputs")).unwrap();
    let planned = create[0].plan(&Context { setting, ..context(&memory) }, &[]).unwrap();
    let Statement::CreateView(Command::Create { relation, .. }) = planned else { panic!("{value}") };
    let can_fail = relation.view().unwrap().plan.expressions().into_iter().any(|it| it.can_fail());
    memory.create(relation);
    (can_fail, memory.rows(memory.catalog.find("results").unwrap().0).is_err())
}

#[tokio::test]
async fn these_cannot_fail() {
    let fields = "hour day week month quarter year decade century millennium dow isodow doy isoyear epoch";
    let extracts =
        fields.split(' ').flat_map(|it| [format!("extract({it} FROM at)"), format!("date_part('{it}', local)")]);
    let others = "date_trunc('week', at) | date_trunc('WEEKS', local) | date_trunc('month', span) | extract(week FROM day) \
        | extract(epoch FROM span) | at::date | local::timestamptz | day - '4714-11-24 BC'::date | local - '4714-11-24 BC'::timestamp \
        | day::text | local::text | n::text | n::boolean | n::bigint * n | n::bigint - 2147483647 | n & 1 | greatest(n, 0) \
        | abs(x) | floor(x) | sign(x) | upper(word) | initcap(word) | left(word, n) | right(word, n) | substr(word, n) \
        | substr(word, n, 2147483647) | trim(word) | split_part(word, ',', -2) | strpos(word, 'a') | reverse(word) | md5(word) \
        | doc -> 'a' ->> word | doc ->> n | doc #>> '{a,b,-1}' | doc #> '{0,NULL}' | jsonb_typeof(doc) | doc ? word | doc @> '[]'";
    for value in extracts.chain(others.split('|').map(String::from)) {
        assert_eq!(verdicts(&value, "UTC").await, (false, false), "{value}");
    }
}

#[tokio::test]
async fn these_can_and_do() {
    let values = "date_trunc('month', at) | date_trunc('quarter', at) | date_trunc('year', local) \
        | date_trunc(word, at) | day + 1 | abs(n) | n * 2 | n::bigint * n * n \
        | n::smallint | x::real | substr(word, 1, n) | split_part(word, ',', n) | raw ->> 'a' | (doc -> 'a')::int";
    for value in values.split('|') {
        assert_eq!(verdicts(value, "UTC").await, (true, true), "{value}");
    }
    for value in ["date_trunc('week', at)", "extract(year FROM at)", "at::date", "at::timestamp"] {
        assert_eq!(verdicts(value, "America/New_York").await, (true, true), "{value}");
    }
}
