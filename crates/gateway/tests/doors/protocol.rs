use std::error::Error;
use std::time::{Duration, UNIX_EPOCH};

use bytes::BytesMut;
use seamline_core::SqlState;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::error::ErrorPosition;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, to_sql_checked};

use crate::fake::{Client, Fake, patiently, state_of};

const TABLE: &str = "CREATE TABLE t (k int)";
const STARTUP: &[u8] = b"\0\0\0\x10\0\x03\0\0user\0u\0\0";

/// A value in the binary format, as 16-bit words.
#[derive(Debug, PartialEq)]
struct Words(Vec<u16>);

impl ToSql for Words {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        out.extend(self.0.iter().flat_map(|word| word.to_be_bytes()));
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

impl FromSql<'_> for Words {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Self, Box<dyn Error + Sync + Send>> {
        Ok(Self(bytes.as_chunks().0.iter().map(|&word| u16::from_be_bytes(word)).collect()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

fn frame(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

/// Sends `bytes` after a startup, and returns the kinds of the answers, with each error's SQLSTATE.
async fn converse(client: &Client, bytes: &[u8]) -> String {
    let mut socket = TcpStream::connect(client.address).await.unwrap();
    socket.write_all(&[STARTUP, bytes, &frame(b'X', b"")].concat()).await.unwrap();
    let (mut answers, mut trace) = (Vec::new(), String::new());
    patiently(socket.read_to_end(&mut answers)).await.unwrap();
    let mut rest = &answers[..];
    while let Some((&[kind, ref len @ ..], _)) = rest.split_first_chunk::<5>() {
        let message = rest.split_off(..1 + u32::from_be_bytes(*len) as usize).unwrap();
        trace.push(kind.into());
        if kind == b'E' {
            let code = message[5..].split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C")).unwrap();
            trace += &format!("({})", String::from_utf8_lossy(code));
        }
    }
    trace.split_once('Z').unwrap().1.into()
}

fn execute(sql: &str) -> Vec<u8> {
    let parse = frame(b'P', &[b"\0", sql.as_bytes(), b"\0\0\0"].concat());
    [parse, frame(b'B', &[0; 8]), frame(b'E', &[0; 5])].concat()
}

#[tokio::test]
async fn binary_values_are_those_of_postgresql() {
    let (_, client) = Fake::start("").await;
    // As PostgreSQL 15's own send functions give them.
    let cases: [(_, _, &[u16]); 8] = [
        (Type::NUMERIC, "0.00", &[0, 0, 0, 2]),
        (Type::NUMERIC, "-12345.678", &[3, 1, 0x4000, 3, 1, 2345, 6780]),
        (Type::NUMERIC, "100000000", &[1, 2, 0, 0, 1]),
        (Type::NUMERIC, "0.000012", &[1, 0xfffe, 0, 6, 1200]),
        (Type::DATE, "1999-12-31", &[0xffff, 0xffff]),
        (Type::TIMESTAMP, "2000-01-01 00:00:00.000256", &[0, 0, 0, 256]),
        (Type::INTERVAL, "1 mon 2 days 00:00:00.000003", &[0, 0, 0, 3, 0, 2, 0, 1]),
        (Type::FLOAT4, "1.5", &[0x3fc0, 0]),
    ];
    for (ty, text, words) in cases {
        let (words, sql) = (Words(words.into()), format!("SELECT $1::text, '{text}'::{ty}"));
        let row = client.sql.query_typed(&sql, &[(&words, ty)]).await.unwrap().remove(0);
        assert_eq!((row.get(0), row.get(1)), (text, words));
    }
    let error = client.sql.query_typed("SELECT $1", &[(&Words(vec![9, 0, 0, 0]), Type::NUMERIC)]).await.unwrap_err();
    assert_eq!(state_of(&error), "22P03");
}

#[tokio::test]
async fn a_prepared_statement_has_its_types_inferred() {
    let (_, client) = Fake::start("CREATE TABLE t (a bigint, b boolean, c text, d timestamp, e float8)").await;
    let at = UNIX_EPOCH + Duration::from_micros(1_234_567);
    let insert = "INSERT INTO t VALUES ($1, $2, $3, $4, $5)";
    assert_eq!(client.sql.execute(insert, &[&7i64, &true, &"é", &at, &None::<f64>]).await.unwrap(), 1);
    let row = client.sql.query_one("SELECT * FROM t", &[]).await.unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2), row.get(3), row.get(4)), (7i64, true, "é", at, None::<f64>));
}

#[tokio::test]
async fn a_portal_gives_its_rows_a_few_at_a_time() {
    let (_, mut client) = Fake::start(&format!("{TABLE}; INSERT INTO t VALUES (1), (2), (3), (4), (5)")).await;
    let transaction = client.sql.transaction().await.unwrap();
    let portal = transaction.bind("SELECT k FROM t ORDER BY k", &[]).await.unwrap();
    for expected in [&[1, 2][..], &[3, 4], &[5], &[]] {
        let rows = transaction.query_portal(&portal, 2).await.unwrap();
        assert_eq!(rows.iter().map(|row| row.get(0)).collect::<Vec<i32>>(), expected);
    }
}

#[tokio::test]
async fn pipelined_inserts_are_one_write_and_are_not_confirmed_unless_it_commits() {
    let (fake, client) = Fake::start(TABLE).await;
    let (insert, sync) = (execute("INSERT INTO t VALUES (1)"), frame(b'S', b""));
    let pipeline = [insert.repeat(3), sync.clone()].concat();
    assert_eq!(converse(&client, &pipeline).await, "12C12C12CZ");
    assert_eq!(fake.state().puts.len(), 1);

    let with_error = [insert.clone(), execute("INSERT INTO t VALUES ('x')"), insert, sync].concat();
    let trace = converse(&client, &with_error).await;
    assert!(trace.starts_with("12C") && trace.ends_with("E(22P02)Z"), "{trace}");
    assert_eq!(client.rows("SELECT count(*) FROM t").await, ["3"]);

    fake.state().write_failure = Some(SqlState::UNAVAILABLE);
    assert_eq!(converse(&client, &pipeline).await, "12C12C12E(57P03)Z");
    assert_eq!(converse(&client, &with_error).await, trace);
}

#[tokio::test]
async fn an_endless_join_can_be_stopped() {
    let (_, client) = Fake::start("SET statement_timeout = '1s'").await;
    let pairs = "SELECT count(*) FROM generate_series(1, 1000000000) a(x), generate_series(1, 3000000) b(y)";
    for test in ["x <> y", "x + y < 0"] {
        assert_eq!(patiently(client.error(&format!("{pairs} WHERE {test}"))).await, "57014");
        let next = "SET LOCAL statement_timeout = 0; SELECT count(*) FROM generate_series(1, 3)";
        assert_eq!(patiently(client.rows(next)).await, ["3"]);
    }
}

#[tokio::test]
async fn bad_input_costs_at_most_its_own_connection() {
    let (fake, client) = Fake::start(TABLE).await;
    assert_eq!(converse(&client, &frame(b'Q', b" ;\0")).await, "IZ");
    assert_eq!(converse(&client, &frame(b'Q', b"SELECT '\xff'\0")).await, "E(22021)Z");
    assert_eq!(converse(&client, b"Q\x3f\0\0\0").await, "E(08P01)");
    assert_eq!(converse(&client, b"B\xff\xff\xff\xff").await, "E(08P01)");
    assert_eq!(converse(&client, &frame(b'B', b"\0\0\xff\xff")).await, "E(08P01)");
    assert_eq!(converse(&client, b"GET / HTTP/1.1\r\n").await, "E(08P01)");

    let error = client.sql.batch_execute("SELECT 1; SELEC 2").await.unwrap_err();
    assert_eq!(error.as_db_error().unwrap().position(), Some(&ErrorPosition::Original(11)));

    fake.state().panic_on_snapshot = true;
    assert_eq!(client.error("SELECT * FROM t").await, "XX000");
    fake.state().panic_on_snapshot = false;
    assert_eq!(client.rows("SELECT count(*) FROM t").await, ["0"]);
}
