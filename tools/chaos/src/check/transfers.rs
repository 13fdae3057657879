//! A transfer shows in all three of its tables or in none, and only one that has seen a balance is ever refused for a conflict.

use super::{Index, Promise, Report};
use crate::history::{Event, Outcome};

pub fn check(index: &Index, report: &mut Report) {
    let mut transfers = Vec::new();
    for event in index.events {
        let &Event::Transferred { amount, sees_balance, is_doomed, ref call } = event else { continue };
        let is_expected = match call.outcome.code() {
            None => !is_doomed || call.outcome != Outcome::Ok,
            Some("40001") => sees_balance,
            Some("22012") => is_doomed,
            Some(code) => ["57P03", "40003"].contains(&code),
        };
        report.observe(Promise::DocumentedErrors, is_expected, || format!("the transfer of {amount} {call}"));
        transfers.push((amount, is_doomed || call.outcome.code().is_some_and(|code| code != "40003"), call));
    }
    for event in index.events {
        let Event::BooksRead { rows, call: read } = event else { continue };
        let mut rows = rows.parse();
        rows.sort_unstable();
        let logged = Vec::from_iter(rows.iter().skip(1).filter_map(|row| row[0]));
        let total = Some(logged.iter().sum());
        let is_balanced = rows.first() == Some(&vec![Some(0), total, total]) && logged.is_sorted_by(|a, b| a < b);
        let evidence =
            || format!("{read} has a transfer twice, or the books {:?} beside a total of {total:?}", rows.first());
        report.observe(Promise::BlocksAtomic, is_balanced, evidence);
        let wrong = transfers.iter().find(|(amount, has_failed, call)| match logged.binary_search(amount) {
            Ok(_) => *has_failed,
            Err(_) => call.acknowledged() < read.began,
        });
        report.observe(Promise::BlocksAtomic, wrong.is_none(), || format!("{read} belies the answer to {wrong:?}"));
    }
    let count = |test: fn(&Outcome) -> bool| transfers.iter().filter(|(.., call)| test(&call.outcome)).count();
    let (done, conflicts) = (count(|it| *it == Outcome::Ok), count(|it| it.code() == Some("40001")));
    report
        .remarks
        .push(format!("transfers: {}, of which {done} committed and {conflicts} met a conflict", transfers.len()));
}
