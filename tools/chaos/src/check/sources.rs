//! Tables that Kafka and PostgreSQL feed, against what was sent there.

use std::collections::BTreeMap;

use super::{HighWater, Index, Promise, Report, difference};
use crate::feeds::{LANES, Lane, Part, System};
use crate::history::{Event, FedRead, Outcome, Rows};

pub fn check(index: &Index, report: &mut Report) {
    let (mut steps, mut reads) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for event in index.events {
        match event {
            Event::Step { system, lane, rows } => steps.entry((*system, *lane)).or_default().push(rows),
            Event::FedRead(read) if read.call.outcome == Outcome::Ok => reads.push(read),
            Event::FedRead(read) => check_error(read, report),
            _ => {}
        }
    }
    if steps.is_empty() {
        use Promise::*;
        return report.excused.extend([
            KafkaExact,
            PostgresExact,
            SourceViewsExact,
            UpstreamHearsAfterCommit,
            SinksExact,
        ]);
    }

    check_progress(&reads, report);

    // Each lane is replayed once, past the reads in the order of their positions in it.
    let mut expected = vec![Vec::new(); reads.len()];
    for system in [System::Kafka, System::Postgres] {
        for lane in 0..LANES {
            let own = reads.iter().enumerate().filter(|(_, read)| read.table.system == system);
            let position = |read: &FedRead| pairs(&read.steps).get(&lane).copied().unwrap_or(0) as usize;
            let mut own: Vec<_> = own.map(|(number, read)| (position(read), number)).collect();
            own.sort();
            let (sent, mut state) = (steps.remove(&(system, lane)).unwrap_or_default(), Lane::default());
            for (position, number) in own {
                sent.iter().take(position).skip(state.steps).for_each(|step| state.take(&step.parse()));
                expected[number].extend(state.expected(lane, reads[number].table, reads[number].part));
                // No row has this shape.
                expected[number].extend((position > sent.len()).then(Vec::new));
            }
        }
    }

    for (read, expected) in reads.into_iter().zip(expected) {
        let FedRead { call, table, part, told, offsets, steps, rows } = read;
        let promise = match (part, table.system) {
            (Part::View, _) => Promise::SourceViewsExact,
            (_, System::Kafka) => Promise::KafkaExact,
            (_, System::Postgres) => Promise::PostgresExact,
        };
        let difference = difference(rows.parse(), expected);
        report.observe(promise, difference.is_none(), || {
            format!("{part:?} of {table} at {steps:?} {call}: {difference:?}")
        });
        for (producer, told) in pairs(told) {
            let committed = pairs(offsets).get(&producer).copied().unwrap_or(0);
            report.observe(Promise::UpstreamHearsAfterCommit, told <= committed, || {
                format!("upstream had heard of {told} from {table} ({producer}), but {call} found only {committed}")
            });
        }
    }
}

/// Upstream would send a lost commit again, so only a position that goes back shows the loss.
fn check_progress(reads: &[&FedRead], report: &mut Report) {
    let mut by_table = BTreeMap::<_, Vec<&FedRead>>::new();
    reads.iter().for_each(|read| by_table.entry(read.table.to_string()).or_default().push(read));
    for (reads, lane) in by_table.values().flat_map(|reads| (0..LANES).map(move |lane| (reads, lane))) {
        let position = |read: &FedRead| pairs(&read.steps).get(&lane).copied().unwrap_or(0);
        let seen: HighWater = reads.iter().map(|read| (read.call.ended, position(read))).collect();
        for read in reads {
            if let Some((at, steps)) = seen.before(read.call.began) {
                report.observe(Promise::DataSurvives, position(read) >= steps, || {
                    format!(
                        "{} had {steps} steps of lane {lane} at {at}, and {:?} in {}",
                        read.table, read.steps, read.call
                    )
                });
            }
        }
    }
}

/// A table that is being copied can't be read yet, nor can an unfinished view. But none may ever stop or fail.
fn check_error(FedRead { call, table, part, .. }: &FedRead, report: &mut Report) {
    let Outcome::Error { code, message } = &call.outcome else { return };
    let is_young = table.copy > 0 && code == "55000" && !message.contains("stopped") && !message.contains("failed");
    report.observe(Promise::DocumentedErrors, code == "57P03" || is_young, || format!("{part:?} of {table} {call}"));
}

fn pairs(rows: &Rows) -> BTreeMap<i64, i64> {
    rows.parse().iter().filter_map(|row| Some(((*row.first()?)?, (*row.get(1)?)?))).collect()
}
