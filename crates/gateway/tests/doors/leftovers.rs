//! The sweep of other workers' temporary schemas, on a virtual clock.

use std::time::{Duration, SystemTime};

use seamline_core::catalog::Definition;
use seamline_core::cluster::SessionStatus;

use crate::fake::Fake;

const LIVE: i32 = 1;
const PAUSED: i32 = 2;
const DEAD: i32 = 3;

fn session(pid: i32) -> SessionStatus {
    let (worker, user, application, state, query, transaction_started_at, query_started_at) = Default::default();
    let (started_at, state_changed_at) = (SystemTime::UNIX_EPOCH, SystemTime::UNIX_EPOCH);
    SessionStatus {
        pid,
        worker,
        user,
        application,
        state,
        query,
        started_at,
        transaction_started_at,
        query_started_at,
        state_changed_at,
    }
}

#[tokio::test(start_paused = true)]
async fn a_sweep_takes_only_the_schemas_of_sessions_that_stay_missing() {
    let (fake, all, schema) = (Fake::default(), [LIVE, PAUSED, DEAD], |pid| format!("pg_temp_{pid}"));
    all.into_iter().for_each(|pid| fake.define(Definition::SetSchema(schema(pid), true)));
    let gateway = fake.gateway();
    tokio::spawn(gateway.sweep());
    // So many minutes, the sessions that answer meanwhile, and those that have their schemas afterwards.
    let periods: [(u64, &[i32], &[i32]); 4] = [
        (9, &[LIVE], &all),
        (2, &[LIVE, PAUSED], &[LIVE, PAUSED]),
        (60, &[LIVE, PAUSED], &[LIVE, PAUSED]),
        (21, &[LIVE], &[LIVE]),
    ];
    for (minutes, answering, kept) in periods {
        fake.state().sessions = answering.iter().copied().map(session).collect();
        tokio::time::sleep(Duration::from_secs(60 * minutes)).await;
        assert_eq!(Vec::from_iter(all.into_iter().filter(|&pid| fake.state().catalog.has_schema(&schema(pid)))), kept);
    }
}
