//! Scenarios: the ways in which new views are created in a run.
//!
//! A scenario only gets its views built, and fails if it didn't bring about the hardship that it is named for. Loading,
//! measuring, checking and reporting are the same for all.

mod uncommitted;

use anyhow::Result;
use futures::future::try_join_all;

use crate::command::Options;
use crate::run::{Built, Run};
use crate::workload::View;

/// What happens while the new views are built.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Nothing but the steady load
    Standard,
    /// Commits are held until --uncommitted changes wait; the views are then created, and scanned away from the owners
    UncommittedBefore,
    /// The same, but the changes pile up in the middle of the scans
    UncommittedMidScan,
}

impl Scenario {
    pub(crate) async fn play(self, run: &Run, views: &[View], options: &Options) -> Result<Vec<Built>> {
        match self {
            Self::Standard if options.together => try_join_all(views.iter().map(|view| run.create(view, ""))).await,
            Self::Standard => in_turn(run, views, "").await,
            Self::UncommittedBefore => uncommitted::before(run, views, options.uncommitted).await,
            Self::UncommittedMidScan => uncommitted::mid_scan(run, views, options.uncommitted).await,
        }
    }
}

async fn in_turn(run: &Run, views: impl IntoIterator<Item = &View>, settings: &str) -> Result<Vec<Built>> {
    let mut built = Vec::new();
    for view in views {
        let view = run.create(view, settings).await?;
        eprintln!("{} is ready after {:.2} s", view.view.name, view.took().as_secs_f64());
        built.push(view);
    }
    Ok(built)
}
