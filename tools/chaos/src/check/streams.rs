//! Offsets against what producers sent and were told.

use std::collections::BTreeMap;

use super::{HighWater, Index, Promise, Report};
use crate::history::{Event, Outcome, Time};
use crate::model::PRODUCERS;

struct Acknowledgement {
    offset: i64,
    epoch: i64,
    at: Time,
}

pub fn check(index: &Index, report: &mut Report) {
    for producer in 0..PRODUCERS {
        check_producer(index, producer, report);
    }
    check_order(index, report);
    check_strays(index, report);
}

/// A stream answers each of its batches in turn, those that it skips as well.
fn check_order(index: &Index, report: &mut Report) {
    let mut next = BTreeMap::new();
    for event in index.events {
        match *event {
            Event::Opened { stream, from, .. } => drop(next.insert(stream, from)),
            Event::Acknowledged { stream, offset, at, .. } => {
                let due = next.insert(stream, offset + 1);
                let evidence = || format!("stream {stream} answered offset {offset} at {at}, when {due:?} was next");
                report.observe(Promise::AcknowledgedAfterCommit, due == Some(offset), evidence);
            }
            _ => {}
        }
    }
}

fn check_producer(index: &Index, id: i64, report: &mut Report) {
    let (mut sent, mut acks) = (Vec::new(), Vec::new());
    for event in index.events {
        match *event {
            Event::Batch { producer, offset, at, .. } if producer == id => sent.push((at, offset)),
            Event::Acknowledged { producer, offset, epoch, at, .. } if producer == id => {
                acks.push(Acknowledgement { offset, epoch, at });
            }
            _ => {}
        }
    }
    let sent = HighWater::from_iter(sent);
    let acknowledged: HighWater = acks.iter().map(|ack| (ack.at, ack.offset)).collect();
    let committed: HighWater = acks.iter().map(|ack| (ack.at, ack.epoch)).collect();

    for snapshot in &index.snapshots {
        let (offset, began) = (snapshot.offset(id), snapshot.read.call.began);
        let has = || format!("{snapshot} has offset {offset} of producer {id}");
        if offset != 0 && sent.reached(offset) > snapshot.read.pinned {
            report.observe(Promise::ExactlyOnce, false, || format!("{}, which was not yet sent", has()));
        }
        if let Some((at, due)) = acknowledged.before(began) {
            report.observe(Promise::ReadsSeeWrites, offset >= due, || {
                format!("{}; {due} was acknowledged at {at}", has())
            });
        }
        if let Some((at, epoch)) = committed.before(began) {
            let evidence = || format!("{snapshot} began after epoch {epoch} was acknowledged to producer {id} at {at}");
            report.observe(Promise::AcknowledgedAfterCommit, snapshot.epoch >= epoch, evidence);
        }
    }
    for (earlier, later) in index.snapshots.iter().zip(index.snapshots.iter().skip(1)) {
        if earlier.epoch < later.epoch {
            let (before, after) = (earlier.offset(id), later.offset(id));
            let evidence = || format!("producer {id} is at {before} in {earlier}, and at {after} in {later}");
            report.observe(Promise::DataSurvives, before <= after, evidence);
        }
    }
    // Offsets never fall from epoch to epoch, so the first epoch read at or after the acknowledged one decides.
    for Acknowledgement { offset, epoch, at } in acks {
        let first = index.snapshots.get(index.snapshots.partition_point(|snapshot| snapshot.epoch < epoch));
        if let Some(snapshot) = first {
            let covered = snapshot.offset(id) >= offset && sent.reached(offset) <= at;
            report.observe(Promise::AcknowledgedAfterCommit, covered, || {
                let told = format!("producer {id} was told at {at} that epoch {epoch} covers offset {offset}");
                format!("{told}; it was sent at {}, and {snapshot} has {}", sent.reached(offset), snapshot.offset(id))
            });
        }
    }
}

/// A stream that was given a stray batch must end in an error. That the batch is never applied is seen in the contents.
fn check_strays(index: &Index, report: &mut Report) {
    let stray = |event: &Event| if let Event::Stray { stream, why, .. } = *event { Some((stream, why)) } else { None };
    let strays: BTreeMap<_, _> = index.events.iter().filter_map(stray).collect();
    for event in index.events {
        // A fault may end the stream before the server does.
        if let Event::Closed { stream, outcome: outcome @ (Outcome::Ok | Outcome::Error { .. }), at } = event
            && let Some(why) = strays.get(stream)
        {
            let evidence = || format!("stream {stream} was given a stray batch ({why:?}), and ended well at {at}");
            report.observe(Promise::Fencing, *outcome != Outcome::Ok, evidence);
        }
    }
}
