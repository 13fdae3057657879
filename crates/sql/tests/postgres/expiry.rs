//! The time before which a retention deletes rows.

use std::time::{Duration, UNIX_EPOCH};

use seamline_sql::{Type, expired_rows};

use crate::{Memory, execute};

/// 2024-11-03 06:00 UTC, when New York's clocks went back from 02:00 to 01:00. In seconds.
const FALL_BACK: u64 = 1_730_613_600;

/// The earliest value that a retention of ten minutes keeps, so many `minutes` after [`FALL_BACK`].
async fn cutoff(ty: &str, zones: &str, minutes: i64) -> String {
    let mut memory = Memory::default();
    let options = format!("retention = '10 minutes', retention_column = 'at', retention_timezone = '{zones}'");
    execute(&mut memory, &format!("CREATE TABLE t (at {ty}) WITH ({options})")).await.unwrap();
    let table = memory.catalog.find("t").unwrap().1;
    let now = UNIX_EPOCH + Duration::from_secs(FALL_BACK.strict_add_signed(minutes * 60));
    let ceiling = expired_rows(table, now).unwrap().ceilings.remove(0);
    let mut text = String::new();
    Type::of(&table.columns[0]).print(ceiling.values.column(0), 0, &mut text);
    text
}

#[tokio::test]
async fn a_retention_allows_for_clocks_that_go_back() {
    let in_new_york = |minutes| cutoff("timestamp", "America/New_York", minutes);
    assert_eq!(in_new_york(-180).await, "2024-11-02 22:50:00");
    // A row that is written now says 01:05, though the clocks showed 01:55 ten minutes ago.
    assert_eq!(in_new_york(5).await, "2024-11-03 00:55:00");
    assert_eq!(in_new_york(180).await, "2024-11-03 03:50:00");
}

#[tokio::test]
async fn a_retention_goes_by_the_earliest_of_its_zones_clocks() {
    let zones = "Asia/Tokyo, America/Los_Angeles, America/New_York";
    assert_eq!(cutoff("timestamp", zones, 0).await, "2024-11-02 22:50:00");
    assert_eq!(cutoff("date", zones, 0).await, "2024-11-02");
    assert_eq!(cutoff("timestamp", "Asia/Tokyo", 0).await, "2024-11-03 05:50:00");
    assert_eq!(cutoff("timestamptz", zones, 0).await, "2024-11-02 22:50:00+00");
}
