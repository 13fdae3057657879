//! Keeps a relation's changes for a sink whose round takes longer than their retention.
//!
//! The next round needs all changes since this one began. Without them it would write all rows, take as long, and so on for ever.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// Runs a `round` that has just secured its `retention`, and has `retain` extend that by the time for which the round has run.
///
/// The first renewal comes after half of the retention, so an ordinary round has none.
pub async fn outlasting<T, F: Future>(
    retention: Duration,
    retain: impl Fn(Duration) -> F,
    round: impl Future<Output = T>,
) -> T {
    let (began, pause) = (Instant::now(), retention / 2);
    let renew = async {
        loop {
            sleep(pause).await;
            // If one fails, the last has left time for the next.
            retain(began.elapsed() + pause + retention).await;
        }
    };
    tokio::select! {
        output = round => output,
        never = renew => never,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use seamline_core::clock::Uptime;
    use seamline_core::subscription::Retention;

    use super::*;
    use crate::sink::RETENTION;

    #[tokio::test(start_paused = true)]
    async fn the_changes_since_the_start_of_a_round_of_hours_are_kept_throughout() {
        let began = Instant::now();
        let held = Cell::new(Retention::renewal(None, RETENTION, Uptime::default()).unwrap());
        let retain = async |span| {
            let renewal = Retention::renewal(Some(&held.get()), span, Uptime(began.elapsed()));
            held.set(renewal.map_or(held.get(), |it| held.get().renewed(it)));
        };
        let round = async {
            for _ in 0..3 * 3600 {
                sleep(Duration::from_secs(1)).await;
                // The next round may begin half of the retention later.
                let (next, Retention { span, until, .. }) = (began.elapsed() + RETENTION / 2, held.get());
                assert!(span >= next && until >= Uptime(next), "{next:?}");
            }
        };
        outlasting(RETENTION, retain, round).await;
    }
}
