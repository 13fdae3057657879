use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::source::Secret;
use serde::de::IgnoredAny;

use super::decode::Decoder;
use super::format::json;
use super::message::{Mark, Message};
use super::settings::Settings;
use crate::options::Options;
use crate::tests::{mutants, table};

fn decoder(columns: &str, options: &[(&str, &str)]) -> Decoder {
    let options = [("brokers", "b"), ("topic", "t")].iter().chain(options);
    let mut options = Options::new(options.map(|&(name, it)| (name.into(), Secret(it.into()))).collect()).unwrap();
    let (settings, mut target) = (Settings::new("t", &mut options).unwrap(), table(columns));
    let source = options.into_source("kafka", Secret(String::new()), None, String::new());
    Arc::make_mut(&mut target.relation).source = Some(source);
    Decoder::new(target, &settings, Default::default(), Default::default()).unwrap()
}

fn samples() -> Vec<Vec<u8>> {
    let row =
        r#"{"id": -1, "n" :1.5e3,"s":"a\"\u00e9,", "at":1700000000, "d":"2024-01-01", "l":[1,null], "j":{"a":[{}]}}"#;
    let event = format!(r#"{{"payload": {{"op":"u", "before":null, "after":{row}}}}}"#);
    [row, &event, r#"{"op":"d","before":{"id":2}}"#, r#" {"id":"3", "b":"AP8=", "i":"1 day", "f":true} "#]
        .map(Vec::from)
        .into()
}

#[test]
fn an_object_is_taken_apart_exactly_if_it_is_valid() {
    for text in mutants(&samples()).filter_map(|bytes| String::from_utf8(bytes).ok()) {
        let mut names = BTreeMap::new();
        let taken = json::members(&text, |name, _| {
            names.insert(name.to_owned(), IgnoredAny);
            Ok(())
        });
        assert_eq!(taken.ok().map(|()| names), serde_json::from_str(&text).ok(), "{text:?}");
    }
}

#[test]
fn a_number_counts_for_the_digits_that_it_stands_for() {
    let mut decoder = decoder("n numeric, l numeric[]", &[]);
    let value = br#"{"n": 1e100000, "l": ["1E+50000", 1e-9000]}"#;
    decoder.take(Message { key: None, value: Some(value), ..Message::default() });
    assert!(decoder.bytes() >= 159_000);
}

#[test]
fn whatever_a_message_holds_it_ends_as_a_row_or_as_a_reject() {
    let columns = "id int PRIMARY KEY, n numeric(9, 2), s varchar(6), at timestamp, d date, l int[], j jsonb, b bytea, \
        i interval, f boolean";
    let mut decoders = ["json", "upsert-json", "debezium-json"].map(|format| {
        decoder(columns, &[("format", format), ("time_unit", "s, i=s"), ("replace_null_with_default", "false")])
    });
    let samples = samples();
    let (mut messages, mut totals) = (mutants(&samples).peekable(), [0, 0]);
    while messages.peek().is_some() {
        let values: Vec<_> = messages.by_ref().take(50).collect();
        for decoder in &mut decoders {
            for (offset, value) in values.iter().enumerate() {
                let key = (offset % 3 == 1).then(|| &values[offset - 1][..]);
                decoder.take(Message { offset: offset as u64, key, value: Some(value), ..Message::default() });
            }
            let decoded = decoder.finish().unwrap();
            let rows = [decoded.replay.put.rows.num_rows(), decoded.rejects.len()];
            assert_eq!(rows.iter().sum::<usize>(), values.len());
            totals.iter_mut().zip(rows).for_each(|(total, rows)| *total += rows);
        }
    }
    assert!(totals[0] * 10 > totals[1], "too few were decoded to show anything: {totals:?}");
}

#[test]
fn damaged_events_with_schemas_leave_each_dependent_row_behind_a_deletion() {
    let fields = r#"{"field":"n","type":"bytes","name":"Decimal","parameters":{"scale":"2"},"optional":true,"default":"AA=="},
        {"field":"at","name":"NanoTimestamp"},{"field":"z","name":"ZonedTimestamp"},{"field":"t","name":"Time"},
        {"field":"b","name":"Bits","parameters":{"length":"9"}},{"field":"l","items":{"type":"double"}}"#;
    let event = |op: &str, part: &str, row: &str, lsn: u64| {
        let payload = format!(r#"{{"op":"{op}","{part}":{{{row}}},"source":{{"ts_ms":1,"lsn":{lsn}}}}}"#);
        format!(r#"{{"schema":{{"fields":[{{"field":"after","fields":[{fields}]}}]}},"payload":{payload}}}"#)
            .into_bytes()
    };
    let whole =
        r#""id":1,"n":"B88=","at":-9,"z":"-0043-01-01T00:00:00Z","t":1,"b":"Bg==","v":{"scale":-1,"value":"8Q=="}"#;
    let omitting = r#""id":1,"t":"__debezium_unavailable_value","l":null"#;
    let samples = [
        event("r", "after", whole, 5),
        event("u", "after", omitting, 5),
        event("d", "before", r#""id":1"#, 5),
        event("c", "after", omitting, 5),
        event("t", "after", "", 1),
    ];
    let columns =
        "id int PRIMARY KEY, n numeric(9, 2), at timestamp, z timestamptz, t text, b text, l float8[], v numeric";
    let (mut values, mut dependents) = (mutants(&samples).peekable(), 0);
    while values.peek().is_some() {
        let mut decoder = decoder(columns, &[("format", "debezium-json"), ("on_error", "skip")]);
        for (offset, value) in (0..50).zip(values.by_ref()) {
            let (key, value) =
                ((offset % 2 == 0).then_some(&br#"{"id":1}"#[..]), (offset % 8 > 0).then_some(&value[..]));
            decoder.take(Message {
                offset,
                key,
                value,
                mark: if offset % 3 == 0 { Mark::NewKey } else { Mark::None },
                ..Message::default()
            });
        }
        let decoded = decoder.finish().unwrap();
        assert!(decoded.replay.unchanged.iter().all(|(row, _)| decoded.incomplete.contains_key(row)));
        assert!(decoded.incomplete.keys().all(|&row| decoded.replay.put.deletes[row - 1..=row] == [true, false]));
        dependents += decoded.incomplete.len();
    }
    assert!(dependents > 0);
}
