use arrow::array::AsArray;
use arrow::datatypes::Int32Type;
use seamline_core::RelationId;
use seamline_core::source::Secret;
use seamline_core::source_writer::Batch;
use seamline_core::write::Write;
use seamline_sql::Target;
use serde_json::json;

use super::link::Link;
use super::log::Log;
use super::mirror::Mirror;
use super::position::{HistoryToken, LsnWithToken};
use super::rejects::Rejects;
use super::wire::{self, Event, Lsn};
use crate::options::Options;
use crate::tests::{mutants, table};

/// A log for tables `(id int PRIMARY KEY, note text)` that all mirror the one with the OID 7, from these offsets.
fn log(offsets: &[Lsn]) -> Log {
    let history_token = HistoryToken::Copy { server_start: 0, truncated_by: None };
    log_at(&Vec::from_iter(offsets.iter().map(|&offset| LsnWithToken { offset, history_token })))
}

/// The same, from a slot that starts at 50.
fn log_at(positions: &[LsnWithToken]) -> Log {
    let column = |name, number, oid, base_name| {
        json!({"name": name, "number": number, "version": "1", "is_generated": false, "has_stored_default": false,
            "type_oid": oid, "base_oid": oid, "base_name": base_name, "collation": "c",
            "part_types": [], "part_relations": [], "prints_names": false, "counts_bytes": false, "parts_version": ""})
    };
    let own = json!({"name": "t", "is_logged_table": true, "identity": "d", "file": 1,
        "has_unlogged_identity": false, "attachment": "", "was_born_attached": true});
    let shape = json!({"oid": 7, "name": "t", "is_owned": true, "has_c_default": true, "has_linguistic_default": false,
        "has_other_byte_order": false, "layout": ["id", "note"], "has_children": false,
        "encoding": "UTF8", "odd_case": {"lower": "", "upper": "", "initcap": ""},
        "members": {"7": own}, "key": ["id"], "publications": {},
        "columns": [column("id", 1, 23, "integer"), column("note", 2, 25, "text")]});
    let mut relation = (*table("id int PRIMARY KEY, note text").relation).clone();
    let (link, _) = Link::new(&mut relation, &serde_json::from_value(shape).unwrap(), false).unwrap();
    relation.source = Some(Options::new(Vec::new()).unwrap().into_source(
        "",
        Secret(String::new()),
        Some("slot".into()),
        String::new(),
    ));
    Log::new(
        50,
        positions.iter().zip(0..).map(|(&position, id)| {
            let target = Target::new(RelationId(id), relation.clone().into());
            (Mirror::new(target.clone(), &link, Rejects::new(&target)), link.clone(), position)
        }),
    )
}

fn message(parts: &[&[u8]]) -> Vec<u8> {
    [&b"w"[..], &[0; 24], &parts.concat()].concat()
}

fn relation(id_type: u8) -> Vec<u8> {
    message(&[
        b"R\0\0\0\x07public\0t\0d\0\x02\x01id\0\0\0\0",
        &[id_type],
        b"\xff\xff\xff\xff\0note\0\0\0\0\x19\xff\xff\xff\xff",
    ])
}

/// The insert of a one-digit key, whose commit starts at `commit` and is 10 long.
fn transaction(id: u8, commit: Lsn) -> [Vec<u8>; 3] {
    [
        message(&[b"B", &commit.to_be_bytes(), &[0; 12]]),
        message(&[b"I\0\0\0\x07N\0\x02t\0\0\0\x01", &[b'0' + id], b"n"]),
        message(&[b"C\0", &commit.to_be_bytes(), &(commit + 10).to_be_bytes()]),
    ]
}

fn passed(position: Lsn) -> Vec<u8> {
    [&b"k"[..], &position.to_be_bytes()].concat()
}

/// Returns the table that can't follow, if there is one.
fn feed(log: &mut Log, messages: &[Vec<u8>]) -> Option<RelationId> {
    messages
        .iter()
        .find_map(|message| Some(log.take(Event::parse(message).unwrap(), &Default::default()).unwrap().first()?.0))
}

/// The keys that each table is given, and the offsets.
fn contents(batch: Batch) -> (Vec<Vec<i32>>, Vec<Lsn>) {
    let keys = |write: &Write| {
        let Write::Replay(replay) = write else { panic!("a reject") };
        replay.put.rows.column(0).as_primitive::<Int32Type>().values().to_vec()
    };
    (batch.writes.iter().map(keys).collect(), batch.offsets.iter().map(|offset| offset.2.last).collect())
}

#[test]
fn a_table_takes_just_the_transactions_that_commit_at_its_offset_or_later() {
    let mut log = log(&[100, 120]);
    feed(&mut log, &[&[passed(50), relation(23)][..], &transaction(1, 100)].concat());
    assert!(!log.is_level());
    assert_eq!(contents(log.cut().unwrap()), (vec![vec![1]], vec![110]));

    feed(&mut log, &[transaction(2, 110), transaction(3, 120)].concat());
    assert!(log.is_level());
    assert_eq!(contents(log.cut().unwrap()), (vec![vec![2, 3], vec![3]], vec![130, 130]));
}

#[test]
fn a_table_goes_on_only_if_the_log_before_its_offset_ends_as_it_did() {
    let commit = |at, time| HistoryToken::Commit { at, time };
    for (history_token, commits, goes_on) in [
        (commit(70, 0), &[60, 70][..], true),
        (commit(70, 1), &[60, 70], false),
        (commit(70, 0), &[60], false),
        (commit(70, 0), &[], false),
        (commit(70, 0), &[70, 80], false),
        (commit(40, 0), &[], true),
        (commit(40, 0), &[60], false),
        (HistoryToken::Quiet { since: 70 }, &[60], true),
        (HistoryToken::Quiet { since: 70 }, &[70], false),
    ] {
        for end in [vec![passed(100)], transaction(2, 100).into()] {
            let before = commits.iter().flat_map(|&at| transaction(1, at));
            let messages = Vec::from_iter([relation(23)].into_iter().chain(before).chain(end));
            assert_eq!(feed(&mut log_at(&[LsnWithToken { offset: 100, history_token }]), &messages).is_none(), goes_on);
        }
    }
}

#[test]
fn no_offset_moves_inside_a_transaction() {
    let (mut log, [begin, insert, commit]) = (log(&[100]), transaction(1, 200));
    feed(&mut log, &[relation(23), passed(150), begin, insert, passed(900)]);
    assert_eq!(contents(log.cut().unwrap()), (vec![vec![1]], vec![]));
    feed(&mut log, &[commit]);
    assert_eq!(contents(log.cut().unwrap()), (vec![], vec![210]));
}

#[test]
fn a_shape_from_before_a_copy_does_not_stop_it() {
    let mut log = log(&[300]);
    assert_eq!(feed(&mut log, &[&[relation(20)][..], &transaction(1, 200)].concat()), None);
    assert_eq!(feed(&mut log, &transaction(2, 300)), Some(RelationId(0)));
}

#[test]
fn no_message_makes_it_panic() {
    let [begin, insert, commit] = transaction(1, 200);
    let update = message(&[b"U\0\0\0\x07K\0\x02t\0\0\0\x011nN\0\x02t\0\0\0\x012u"]);
    let delete = message(&[b"D\0\0\0\x07O\0\x02t\0\0\0\x011t\0\0\0\x02hi"]);
    let others =
        [message(&[b"T\0\0\0\x01\0\0\0\0\x07"]), b"\0\x02\0\0\0\x01a\xff\xff\xff\xff".into(), b"C42P01\0Mno\0".into()];
    let samples = [&[relation(23), begin.clone(), insert, update, delete, commit, passed(1)][..], &others].concat();
    let mut messages = mutants(&samples).peekable();
    while messages.peek().is_some() {
        let mut log = log(&[100]);
        feed(&mut log, &[relation(23), begin.clone()]);
        for message in messages.by_ref().take(20) {
            let _ = (
                wire::row(&message),
                wire::error(&message),
                wire::recoded(&message, |bytes| String::from_utf8_lossy(bytes).into()),
                Event::parse(&message).and_then(|event| log.take(event, &Default::default())),
            );
        }
        log.cut().unwrap();
    }
}
