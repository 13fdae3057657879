use seamline_core::SqlState;
use seamline_core::catalog::{Definition, Placement, ViewState};

use crate::fake::{Client, Fake, eventually};

const TABLE: &str = "CREATE TABLE t (k int)";
const CREATE: &str = "CREATE MATERIALIZED VIEW v AS SELECT k FROM t";
const READY: ViewState = ViewState::Ready { rows_scanned: 100 };

#[tokio::test]
async fn create_reports_progress_and_outlasts_a_recovery() {
    let (fake, client) = Fake::start(TABLE).await;
    tokio::join!(client.rows(CREATE), async {
        client.notice("25 of about 100 rows").await;
        fake.state().outage = Some(SqlState::UNAVAILABLE);
        client.notice("waiting for the cluster").await;
        fake.define(Definition::SetState(fake.id_of("v").unwrap(), READY));
        fake.state().outage = None;
        client.notice("is ready").await;
    });
}

#[tokio::test]
async fn create_says_when_its_view_fails_or_is_dropped() {
    let ends: [(fn(_) -> _, _); 2] = [
        (Definition::Drop, "40003"),
        (|id| Definition::SetState(id, ViewState::Failed(seamline_core::SqlState::REFUSED.error("no"))), "53000"),
    ];
    for (end, state) in ends {
        let (fake, client) = Fake::start(TABLE).await;
        let (error, ()) = tokio::join!(client.error(CREATE), async {
            client.notice("waiting").await;
            fake.define(end(fake.id_of("v").unwrap()));
        });
        assert_eq!(error, state);
    }
}

#[tokio::test]
async fn cancelling_drops_the_view_even_before_its_definition_commits() {
    for in_flight in [false, true] {
        let (fake, client) = Fake::start(TABLE).await;
        fake.hold_commits(in_flight);
        let (error, ()) = tokio::join!(client.error(CREATE), async {
            eventually(|| fake.id_of("v").is_some()).await;
            client.cancel().await;
            fake.hold_commits(false);
        });
        assert_eq!((&*error, fake.id_of("v")), ("57014", None));
    }
}

#[tokio::test]
async fn a_cancellation_that_comes_too_late_leaves_a_success() {
    let (fake, client) = Fake::start(TABLE).await;
    fake.hold_commits(true);
    tokio::join!(client.rows(CREATE), async {
        eventually(|| fake.id_of("v").is_some()).await;
        fake.define(Definition::SetState(fake.id_of("v").unwrap(), READY));
        client.cancel().await;
        fake.hold_commits(false);
    });
    assert!(fake.id_of("v").is_some());
}

#[tokio::test]
async fn losing_the_connection_keeps_the_view() {
    let (fake, client) = Fake::start(TABLE).await;
    tokio::select! {
        _ = client.run(CREATE) => panic!("the view is not ready"),
        () = client.notice("waiting") => client.connection.abort(),
    }
    // The server finds out when the second notice after this can't be sent.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert!(fake.id_of("v").is_some());
}

#[tokio::test]
async fn a_view_takes_the_settings_of_its_session() {
    let settings = "SET background_ddl = true; SET backfill_rate_limit = 0; SET backfill_placement = 'other'";
    let (fake, client) = Fake::start(&format!("{TABLE}; {settings}; {CREATE}")).await;
    client.rows("SET backfill_rate_limit = DEFAULT; CREATE MATERIALIZED VIEW w AS SELECT k FROM t").await;
    let view = |name| fake.state().catalog.find(name).unwrap().1.view().unwrap().clone();
    assert_eq!((view("v").rate_limit, view("v").placement, view("w").rate_limit), (Some(0), Placement::Other, None));
}

/// A ready view of `query` over `t`, which has the rows `stored` whatever `t` has.
async fn planted(upstream: &str, query: &str, stored: &str) -> (Fake, Client) {
    let (fake, client) = Fake::start(&format!(
        "{TABLE}; INSERT INTO t VALUES {upstream}; CREATE TABLE rows (k int); INSERT INTO rows VALUES {stored};
         SET background_ddl = true; CREATE MATERIALIZED VIEW v AS {query}"
    ))
    .await;
    let view = fake.id_of("v").unwrap();
    fake.state().puts.last_mut().unwrap().table = view;
    fake.define(Definition::SetState(view, READY));
    (fake, client)
}

#[tokio::test]
async fn verify_counts_each_row_that_differs() {
    let (_, client) = planted("(1), (2), (2), (3), (NULL)", "SELECT k + 1 AS k FROM t", "(2), (3), (9), (NULL)").await;
    let mut rows = client.rows("VERIFY MATERIALIZED VIEW v").await;
    rows.sort();
    assert_eq!(rows, ["0|1|NULL|4", "1|0|NULL|9", "1|2|NULL|3"]);
    client.notice("DIFFERS").await;
}

#[tokio::test]
async fn verify_reports_an_error_that_only_the_view_or_only_its_query_has() {
    let (_, client) = planted("(1), (0)", "SELECT 1 / k AS k FROM t", "(1)").await;
    assert_eq!(
        client.rows("VERIFY MATERIALIZED VIEW v").await,
        ["0|1|22012: division by zero in materialized view \"v\"|NULL"]
    );

    let (fake, client) = planted("(1)", "SELECT 1 / k AS k FROM t", "(1)").await;
    let view = fake.id_of("v").unwrap();
    fake.state().failing = Some((view, SqlState::OUT_OF_RANGE));
    assert_eq!(client.rows("VERIFY MATERIALIZED VIEW v").await, ["1|0|22003: a planted error|NULL"]);
    fake.state().failing = Some((view, SqlState::UNAVAILABLE));
    assert_eq!(client.error("VERIFY MATERIALIZED VIEW v").await, "57P03");
}
