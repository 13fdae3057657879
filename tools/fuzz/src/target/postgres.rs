//! The SQL port. An input is the body of a startup message, and then messages that each begin with their type.

use crate::mutate::Input;
use crate::rig::Rig;

const STARTUP: &[u8] = b"\0\x03\0\0user\0seamline\0options\0-c statement_timeout=5s\0DateStyle\0ISO\0\0";

/// Each type, with its number in the protocol and a value.
const COLUMNS: [(&str, u32, &str); 18] = [
    ("int", 23, "7"),
    ("smallint", 21, "-3"),
    ("bigint", 20, "123456789012"),
    ("boolean", 16, "true"),
    ("real", 700, "1.5"),
    ("float8", 701, "-2.5e10"),
    ("numeric(12,3)", 1700, "1234.567"),
    ("numeric", 1700, "0.000012"),
    ("text", 25, "größer"),
    ("varchar(8)", 1043, "abc"),
    ("bytea", 17, "x00ff"),
    ("date", 1082, "2024-02-29"),
    ("timestamp", 1114, "2024-02-29 12:34:56.789"),
    ("timestamptz", 1184, "2024-02-29T12:34:56+05:30"),
    ("interval", 1186, "1 year 2 mons 3 days 04:05:06"),
    ("uuid", 2950, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
    ("jsonb", 3802, "[1.5e3]"),
    ("int[]", 1007, "{1}"),
];

pub async fn create_table(rig: &Rig) {
    let columns: Vec<_> = COLUMNS.iter().zip(0..).map(|((ty, ..), index)| format!("c{index} {ty}")).collect();
    let values: Vec<_> = COLUMNS.iter().map(|(.., value)| format!("'{value}'")).collect();
    let (columns, values) = (columns.join(", "), values.join(", "));
    run(rig, &format!("CREATE TABLE t ({columns}, PRIMARY KEY (c0)); INSERT INTO t VALUES ({values})")).await;
}

/// Runs statements that must succeed.
pub async fn run(rig: &Rig, sql: &str) {
    let answers = answers(rig, &[STARTUP.to_vec(), query(sql)]).await;
    assert!(answers.iter().all(|(kind, _)| *kind != b'E'), "{sql}: {}", summary(&answers));
}

pub fn conversations() -> Vec<Input> {
    let statements = [
        "SELECT c0 + 1, upper(c8), c12 - c14 FROM t WHERE c6 > 1.5 AND c8 LIKE 'g%' ORDER BY 1 DESC LIMIT 3",
        "BEGIN READ ONLY; SELECT count(*), sum(c2), avg(c7) FROM t a JOIN (SELECT c0 FROM t) b USING (c0); COMMIT",
        "SET statement_timeout = '1s'; SHOW all; RESET ALL; SELECT E'\\u00e9' || $$x$$, date '2020-01-01' /* c */",
        "SELECT substring(c8, 2, 3), round(c6, 1), c5::int, extract(year FROM c11), c16 -> 0, c17[1] FROM t",
        "UPDATE t SET c1 = c1 / 2 WHERE c0 = 7; SELECT * FROM seamline.views",
    ];
    let mut all: Vec<Input> = statements.iter().map(|sql| vec![STARTUP.into(), query(sql), b"X".into()]).collect();
    for (ty, oid, value) in COLUMNS {
        all.push(vec![STARTUP.into(), query(&format!("SELECT '{value}'::{ty}"))]);
        for (format, value) in
            [(0, value.as_bytes()), (1, &[0; 4]), (1, &[0; 8]), (1, &[0; 16]), (1, NUMERIC), (1, ARRAY)]
        {
            let parse = [&b"Ps\0SELECT $1\0\0\x01"[..], &oid.to_be_bytes()].concat();
            let length = (value.len() as u32).to_be_bytes();
            let bind = [&b"Bp\0s\0\0\x01\0"[..], &[format, 0, 1], &length, value, &[0, 1, 0, 1 - format]].concat();
            let rest = ["DSs\0", "DPp\0", "Ep\0\0\0\0\x01", "H", "CPp\0", "S"].map(Vec::from);
            all.push([STARTUP.into(), parse, bind].into_iter().chain(rest).collect());
        }
    }
    all
}

const NUMERIC: &[u8] = b"\0\x02\0\0\0\0\0\x03\x04\xd2\x16\x26";
const ARRAY: &[u8] = b"\0\0\0\x01\0\0\0\0\0\0\0\x17\0\0\0\x01\0\0\0\x01\0\0\0\x04\0\0\0\x07";

/// The nonce in the last message can't be right, but it is the last thing to be checked before the proof.
pub async fn logins(rig: &Rig) -> Vec<Input> {
    run(rig, "CREATE USER seamline PASSWORD 'x' ROLE admin").await;
    let first = b"pSCRAM-SHA-256\0\0\0\0\x0en,,n=,r=abcdef";
    let last = b"pc=biws,r=abcdef,p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
    vec![
        vec![STARTUP.into(), first.into(), last.into(), query("SELECT 1")],
        vec![80_877_103_u32.to_be_bytes().into(), b"\xff\0\0\0\x10\0\x03\0\x02_pq_.\0\0\0".into()],
        vec![[80_877_102_u32, 1, 2].map(u32::to_be_bytes).concat()],
    ]
}

/// An input is a `COPY`'s options, and then its data in pieces.
pub async fn copies(rig: &Rig) -> Vec<Input> {
    let values = COLUMNS.map(|(.., value)| value);
    let (text, csv) = (values.join("\t") + "\n", values.map(|value| format!("\"{value}\"")).join(",") + "\r\n");
    let nulls = format!("8{}\n\\.\n", "\t\\N".repeat(values.len() - 1));
    // A row of a result in binary is also one for `COPY`.
    let read = ["P\0SELECT * FROM t\0\0\0", "B\0\0\0\0\0\0\0\x01\0\x01", "E\0\0\0\0\0", "S"].map(Vec::from);
    let answers = answers(rig, &[&[STARTUP.to_vec()][..], &read].concat()).await;
    let (_, row) = answers.into_iter().find(|(kind, _)| *kind == b'D').expect("a row");
    let members =
        Vec::from_iter(values.iter().zip(0..).map(|(value, index)| format!("\"c{index}\": \"{value}\""))).join(", ");
    let all = vec![
        vec!["(FORMAT json, ON_ERROR ignore)".into(), format!("{{{members}}}\n").into(), b"{\"a\": [1, {}]\n".into()],
        vec!["".into(), text.replace("abc", "\\x41\\101\\n").into(), nulls.into()],
        vec!["(FORMAT csv, HEADER, NULL 'n', QUOTE '\"', ESCAPE '\\')".into(), "h\r\n".into(), csv.into()],
        vec!["BINARY".into(), b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0".into(), row, vec![0xff; 2]],
    ];
    for input in &all {
        let answer = copy(rig, input).await;
        assert!(answer.starts_with("COPY "), "{answer}");
    }
    all
}

pub async fn copy(rig: &Rig, input: &Input) -> String {
    let statement = [b"QCOPY t FROM STDIN ", &input[0][..], b"\0"].concat();
    let data = input[1..].iter().map(|piece| [b"d", &piece[..]].concat());
    converse(rig, &[STARTUP.into(), statement].into_iter().chain(data).chain([b"c".into()]).collect()).await
}

pub async fn converse(rig: &Rig, input: &Input) -> String {
    summary(&answers(rig, input).await)
}

fn query(sql: &str) -> Vec<u8> {
    format!("Q{sql}\0").into()
}

/// A message whose type is not ASCII is sent without that and without a length, so that lengths can be wrong too.
async fn answers(rig: &Rig, input: &[Vec<u8>]) -> Vec<(u8, Vec<u8>)> {
    let sized = |body: &[u8]| [&(body.len() as u32 + 4).to_be_bytes(), body].concat();
    let mut request = sized(&input[0]);
    for (&kind, body) in input[1..].iter().filter_map(|message| message.split_first()) {
        request.extend(if kind.is_ascii() { [vec![kind], sized(body)].concat() } else { body.to_vec() });
    }
    let (answer, mut answers) = (rig.sql.exchange(&request).await, Vec::new());
    let mut rest = &answer[..];
    while let Some(([kind, len @ ..], after)) = rest.split_first_chunk::<5>()
        && let Some((body, after)) = after.split_at_checked((u32::from_be_bytes(*len) as usize).saturating_sub(4))
    {
        answers.push((*kind, body.to_vec()));
        rest = after;
    }
    answers
}

/// The errors and the tags.
fn summary(answers: &[(u8, Vec<u8>)]) -> String {
    let told = answers.iter().filter(|(kind, _)| b"EC".contains(kind));
    told.map(|(_, body)| String::from_utf8_lossy(body).replace('\0', " ")).collect()
}
