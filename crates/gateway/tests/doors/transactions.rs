use std::sync::atomic::Ordering;

use seamline_core::SqlState;

use crate::fake::{Client, Fake, eventually};

const TABLE: &str = "CREATE TABLE t (k int); INSERT INTO t VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM t";

#[tokio::test]
async fn only_a_transaction_that_asks_for_it_reads_one_epoch() {
    let cases = [("BEGIN", "2"), ("BEGIN READ ONLY", "1"), ("BEGIN ISOLATION LEVEL REPEATABLE READ", "1")];
    for (begin, rows_seen) in cases {
        let (_, reader) = Fake::start(TABLE).await;
        reader.rows(begin).await;
        assert_eq!(reader.rows(COUNT).await, ["1"]);
        Client::connect(reader.address).await.rows("INSERT INTO t VALUES (2)").await;
        assert_eq!(reader.rows(COUNT).await, [rows_seen], "{begin}");
        assert_eq!(reader.rows(&format!("COMMIT; {COUNT}")).await, ["2"]);
    }
}

#[tokio::test]
async fn a_statement_sees_the_writes_before_it_in_its_request() {
    let (_, client) = Fake::start(TABLE).await;
    assert_eq!(client.rows(&format!("{COUNT}; INSERT INTO t VALUES (2); {COUNT}")).await, ["1", "2"]);
}

#[tokio::test]
async fn a_write_that_cannot_be_honoured_is_refused_and_fails_the_block() {
    let (fake, client) = Fake::start(TABLE).await;
    for (begin, state) in [("BEGIN READ ONLY", "25006"), ("BEGIN ISOLATION LEVEL SERIALIZABLE", "0A000")] {
        for write in ["INSERT INTO t VALUES (2)", "DELETE FROM t", "DROP TABLE t", "COPY t FROM STDIN"] {
            assert_eq!(client.error(&format!("{begin}; {write}")).await, state);
            assert_eq!(client.error("SELECT 1").await, "25P02");
            client.rows("ROLLBACK").await;
        }
    }
    assert_eq!(fake.state().puts.len(), 1);
}

#[tokio::test]
async fn a_pin_expires_while_its_client_is_idle() {
    let (fake, client) = Fake::start(TABLE).await;
    client.rows("BEGIN READ ONLY; SELECT 1").await;
    assert!(fake.0.pins.load(Ordering::SeqCst) > 0);
    client.rows("COMMIT; SET transaction_timeout = '1s'; BEGIN READ ONLY; SELECT 1").await;
    eventually(|| fake.0.pins.load(Ordering::SeqCst) == 0).await;
    assert_eq!(client.error(COUNT).await, "72000");
}

#[tokio::test]
async fn a_write_is_never_reported_as_rolled_back() {
    let (fake, client) = Fake::start(TABLE).await;
    assert_eq!(client.error("SET atomic_blocks = off").await, "0A000");

    // The FLUSH commits the write that came before the block.
    client.rows("INSERT INTO t VALUES (2); BEGIN; FLUSH").await;
    assert_eq!(client.error("ROLLBACK").await, "0A000");

    client.error("INSERT INTO t VALUES (3); BEGIN; FLUSH; INSERT INTO t VALUES (9); SELECT * FROM nowhere").await;
    assert_eq!(client.error("COMMIT").await, "0A000");

    let error = client.sql.batch_execute("INSERT INTO t VALUES (4); FLUSH; SELECT * FROM nowhere").await.unwrap_err();
    assert!(error.as_db_error().unwrap().detail().unwrap().contains("not undone"));
    assert_eq!(client.rows(COUNT).await, ["4"]);

    for failure in [SqlState::UNAVAILABLE, SqlState::OUTCOME_UNKNOWN] {
        client.rows("BEGIN; INSERT INTO t VALUES (5)").await;
        fake.state().write_failure = Some(failure);
        assert_eq!(client.error("COMMIT").await, failure.as_str());
    }
}

#[tokio::test]
async fn a_write_that_is_cancelled_in_flight_has_an_unknown_outcome() {
    let (fake, client) = Fake::start(TABLE).await;
    fake.hold_commits(true);
    let (error, ()) = tokio::join!(client.error("INSERT INTO t VALUES (2)"), async {
        eventually(|| fake.state().puts.len() == 2).await;
        client.cancel().await;
    });
    assert_eq!(error, "40003");
    assert_eq!(client.rows("SELECT 1").await, ["1"]);
}

#[tokio::test]
async fn settings_are_checked_and_follow_their_transaction() {
    let (_, client) = Fake::start("SET statement_timeout = 60000").await;
    let show = "SHOW statement_timeout";
    assert_eq!(client.rows(&format!("BEGIN; SET statement_timeout = '90s'; {show}; ROLLBACK")).await, ["90s"]);
    assert_eq!(client.rows(&format!("BEGIN; SET LOCAL statement_timeout = '2h'; {show}; COMMIT")).await, ["2h"]);
    assert_eq!(client.rows(&format!("{show}; RESET statement_timeout; {show}")).await, ["1min", "0"]);
    assert_eq!(client.error("SET backfill_rate_limit = -1").await, "22023");
    assert_eq!(client.error("SET TIME ZONE 'JST-9'").await, "0A000");
    assert_eq!(client.error("SET backgruond_ddl = true").await, "42704");
}
