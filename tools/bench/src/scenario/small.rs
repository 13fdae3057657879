//! A view over the small table, created again and again at random moments while the standing views stream.

use std::time::Duration;

use anyhow::Result;

use crate::report::seconds;
use crate::run::Run;
use crate::workload::View;

const TIMES: usize = 20;
/// Half the time between two commits, so that creations fall anywhere among the costly epochs.
const JITTER: Duration = Duration::from_millis(1250);

pub(super) async fn views(run: &Run) -> Result<()> {
    let (views, mut times) = ([View::of_carriers()], Vec::new());
    for _ in 0..TIMES {
        tokio::time::sleep(JITTER.mul_f64(rand::random())).await;
        times.push(run.create(&views[0], "").await?.took());
        run.check_and_drop(&views).await?;
    }
    times.sort();
    println!("small_views={TIMES} median_s={} max_s={}", seconds(times[TIMES / 2]), seconds(times[TIMES - 1]));
    Ok(())
}
