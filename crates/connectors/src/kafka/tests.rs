use std::collections::BTreeMap;

use seamline_core::source::Secret;
use serde::de::IgnoredAny;

use super::decode::Decoder;
use super::json;
use super::message::Message;
use super::settings::Settings;
use crate::options::Options;
use crate::tests::{mutants, table};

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
    let options = [("brokers", "b"), ("topic", "t")].map(|(name, value)| (name.into(), Secret(value.into())));
    let settings = Settings::new("t", &mut Options::new(options.into()).unwrap()).unwrap();
    let mut decoder = Decoder::new(table("n numeric, l numeric[]"), settings, Default::default());
    let value = br#"{"n": 1e100000, "l": ["1E+50000", 1e-9000]}"#;
    decoder.take(Message { partition: 0, offset: 0, digest: 0, key: None, value: Some(value) });
    assert!(decoder.bytes() >= 159_000);
}

#[test]
fn whatever_a_message_holds_it_ends_as_a_row_or_as_a_reject() {
    let columns = "id int PRIMARY KEY, n numeric(9, 2), s varchar(6), at timestamp, d date, l int[], j jsonb, b bytea, \
        i interval, f boolean";
    let mut decoders = ["json", "upsert-json", "debezium-json"].map(|format| {
        let options = [("brokers", "b"), ("topic", "t"), ("format", format), ("time_unit", "s")];
        let options = options.map(|(name, value)| (name.into(), Secret(value.into()))).into();
        Decoder::new(
            table(columns),
            Settings::new("t", &mut Options::new(options).unwrap()).unwrap(),
            Default::default(),
        )
    });
    let samples = samples();
    let (mut messages, mut totals) = (mutants(&samples).peekable(), [0, 0]);
    while messages.peek().is_some() {
        let values: Vec<_> = messages.by_ref().take(50).collect();
        for decoder in &mut decoders {
            for (offset, value) in values.iter().enumerate() {
                let key = (offset % 3 == 1).then(|| &values[offset - 1][..]);
                decoder.take(Message { partition: 0, offset: offset as u64, digest: 0, key, value: Some(value) });
            }
            let decoded = decoder.finish().unwrap();
            let rows = [decoded.replay.put.rows.num_rows(), decoded.rejects.len()];
            assert_eq!(rows.iter().sum::<usize>(), values.len());
            totals.iter_mut().zip(rows).for_each(|(total, rows)| *total += rows);
        }
    }
    assert!(totals[0] * 10 > totals[1], "too few were decoded to show anything: {totals:?}");
}
