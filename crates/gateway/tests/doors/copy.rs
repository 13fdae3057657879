use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::Type;

use crate::fake::{Client, Fake, state_of};

const TABLE: &str = "CREATE TABLE t (k int PRIMARY KEY, v text)";

async fn copy(client: &Client, options: &str, data: &[u8]) -> Result<u64, tokio_postgres::Error> {
    let mut sink = Box::pin(client.sql.copy_in(&format!("COPY t FROM STDIN {options}")).await?);
    // A size that cuts records anywhere.
    for chunk in data.chunks(4099) {
        sink.send(Bytes::copy_from_slice(chunk)).await?;
    }
    sink.as_mut().finish().await
}

#[tokio::test]
async fn text_and_csv_are_read_as_postgresql_reads_them() {
    let cases: [(_, _, &[_]); 12] = [
        ("", "1\ta\r2\tb\r", &["1|a", "2|b"]),
        ("(FORMAT csv, HEADER)", "k,v\r1,\"a\r\n\"\r2,b", &["1|a\r\n", "2|b"]),
        ("", "\u{feff}1\t\u{feff}a\r\n", &["1|\u{feff}a"]),
        ("", "\u{feff}", &[]),
        ("(FORMAT csv)", "\u{feff}\"1\",a", &["1|a"]),
        ("(FORMAT csv, HEADER)", "\u{feff}k,v\n1,a", &["1|a"]),
        ("", "1\ta\\tb\\\\\\101\\x42\\n\n2\t\\N\r\n3\t\\\\N\n4\t", &["1|a\tb\\AB\n", "2|NULL", "3|\\N", "4|"]),
        ("", "1\ta\\\nb\n\\.\nignored", &["1|a\nb"]),
        ("", "", &[]),
        ("(FORMAT csv, HEADER)", "k,v\r\n1,\"a,\"\"b\"\"\n\"\r\n2,\n3,\"\"", &["1|a,\"b\"\n", "2|NULL", "3|"]),
        ("(FORMAT csv, DELIMITER ';', NULL '-')", "1;-\n2;\"-\"\n3;a\\\n", &["1|NULL", "2|-", "3|a\\"]),
        ("(FORMAT csv, QUOTE '$', ESCAPE '!')", "1,$a!$\n!!!b$\n", &["1|a$\n!!b"]),
    ];
    for (options, data, rows) in cases {
        let (_, client) = Fake::start(TABLE).await;
        assert_eq!(copy(&client, options, data.as_bytes()).await.unwrap(), rows.len() as u64);
        assert_eq!(client.rows("SELECT * FROM t ORDER BY k").await, rows);
    }
}

#[tokio::test]
async fn a_large_copy_is_one_write() {
    let (fake, client) = Fake::start(TABLE).await;
    let data: String = (1..=100_000).map(|k| format!("{k},\"a\n\"\"b\"\r\n")).collect();
    assert_eq!(copy(&client, "(FORMAT csv)", data.as_bytes()).await.unwrap(), 100_000);

    let sink = client.sql.copy_in("COPY t (v, k) FROM STDIN (FORMAT binary)").await.unwrap();
    let mut writer = Box::pin(BinaryCopyInWriter::new(sink, &[Type::TEXT, Type::INT4]));
    for k in 1..=100_000 {
        writer.as_mut().write(&[&(k % 2 == 0).then_some("a\n\"b"), &k]).await.unwrap();
    }
    assert_eq!(writer.as_mut().finish().await.unwrap(), 100_000);

    assert_eq!(fake.state().puts.len(), 2);
    let groups = client.rows("SELECT v, sum(k) FROM t GROUP BY v ORDER BY v").await;
    assert_eq!(groups, ["a\n\"b|7500100000", "NULL|2500000000"]);
}

#[tokio::test]
async fn a_bad_line_is_named_and_nothing_is_written() {
    let cases: [(_, &[u8], _, _); 7] = [
        ("", b"x\ta\n1\n", "22P02", ", column k"),
        ("", b"99999999999\ta\n", "22003", ", column k"),
        ("", b"1\t\xff\nx\ta\n", "22021", ", column v"),
        ("", b"\\N\ta\n", "23502", ""),
        ("", b"1\n", "22P04", ""),
        ("", b"1\ta\tb\n", "22P04", ""),
        ("(FORMAT csv, DELIMITER E'\\t')", b"1\t\"open\n", "22P04", ""),
    ];
    let (fake, client) = Fake::start(TABLE).await;
    let good = "1\tgood\n".repeat(50_000);
    for (options, bad, state, column) in cases {
        let error = copy(&client, options, &[good.as_bytes(), bad, good.as_bytes()].concat()).await.unwrap_err();
        assert_eq!(state_of(&error), state);
        assert_eq!(error.as_db_error().unwrap().where_().unwrap(), format!("COPY t, line 50001{column}"));
    }
    assert!(fake.state().puts.is_empty());
    assert_eq!(client.rows("SELECT 1").await, ["1"]);
}
