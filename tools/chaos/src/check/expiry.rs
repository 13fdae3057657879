//! A retention deletes no row before its time, whatever one node's clock says, and a view loses a row when its table does.

use super::{Index, Promise, Report};
use crate::history::Event;
use crate::model::RETENTION;

pub fn check(index: &Index, report: &mut Report) {
    let inserted = |event: &Event| if let Event::Expiring { time, at } = *event { Some((time, at)) } else { None };
    let inserted = Vec::from_iter(index.events.iter().filter_map(inserted));
    for event in index.events {
        let Event::ExpiryRead { rows, call } = event else { continue };
        let mut rows = rows.parse();
        rows.sort_unstable();
        let [table, view] =
            [0, 1].map(|part| Vec::from_iter(rows.iter().filter(|row| row[1] == Some(part)).map(|row| row[0])));
        let mut due = inserted.iter().filter(|(time, at)| *at < call.began && call.ended < time.plus(RETENTION));
        let lost = due.find(|(time, _)| !table.contains(&Some(time.0 as i64)));
        let evidence = || format!("{call} lacks {lost:?}, or the table has {table:?} and the view {view:?}");
        report.observe(Promise::ExpiresInTime, lost.is_none() && table == view, evidence);
    }
}
