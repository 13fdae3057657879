use seamline_core::SqlState;
use seamline_core::catalog::{Definition, Placement, ViewState};

use crate::fake::{Fake, eventually};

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
    let ends: [(fn(_) -> _, _); 2] =
        [(Definition::Drop, "57014"), (|id| Definition::SetState(id, ViewState::Failed("no".into())), "53000")];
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
