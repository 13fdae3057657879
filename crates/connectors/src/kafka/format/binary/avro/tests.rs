use serde::de::IgnoredAny;

use super::{Schema, describe, transcribe};
use crate::kafka::format::Declarations;
use crate::kafka::format::binary::transcript::Transcript;
use crate::kafka::format::columns::Columns;
use crate::tests::{mutants, table};

const SCHEMA: &str = r#"{"type": "record", "name": "a.Node", "fields": [
    {"name": "n", "type": [{"type": "bytes", "logicalType": "decimal", "scale": 2, "connect.default": "a"}]},
    {"name": "nulls", "aliases": ["l"], "type": {"type": "array", "items": "null"}},
    {"name": "map", "type": {"type": "map", "values": {"type": "enum", "name": "E", "symbols": ["x"]}}},
    {"name": "after", "type": ["null", "Node", {"type": "long", "logicalType": "timestamp-millis"}, "float"]}]}"#;
const VALUE: &[u8] = b"\0\x02\xff\x04\x00\x01\x06\x02\"\x00\x00\x02\0\x02\x01\x00\x00\x04\x01";

fn json(schema: &Schema, value: &[u8]) -> Result<String, String> {
    let mut out = Transcript::default();
    out.begin(value.len());
    transcribe(schema, value, &mut out)?;
    for text in out.fields.iter().map(|field| &out.json()[field.clone()]).chain([out.json()]) {
        serde_json::from_str::<IgnoredAny>(text).unwrap();
    }
    Ok(out.json().into())
}

#[test]
fn a_value_becomes_json() {
    let after = r#"{"n":0.01,"nulls":[],"map":{},"after":"1969-12-31 23:59:59.999+00"}"#;
    let expected = format!(r#"{{"n":-0.01,"nulls":[null,null],"map":{{"\"":"x"}},"after":{after}}}"#);
    assert_eq!(json(&Schema::parse([SCHEMA]).unwrap(), VALUE), Ok(expected));
}

#[test]
fn a_value_is_bounded_in_size_and_depth() {
    let schema = Schema::parse([SCHEMA]).unwrap();
    assert!(json(&schema, b"\0\x02\x01\xfe\xff\xff\xff\xff\x0f\x00\x00\x00").unwrap_err().contains("expands"));
    assert!(json(&schema, &b"\0\x02\x01\x00\x00\x02".repeat(100_000)).unwrap_err().contains("nested"));
}

#[test]
fn any_value_under_any_schema_gives_json_or_a_reason() {
    let schema = Schema::parse([SCHEMA]).unwrap();
    assert!(mutants(&[VALUE.into()]).filter(|value| value != VALUE && json(&schema, value).is_ok()).count() > 100);

    let target = table("n numeric(9, 2) PRIMARY KEY, l int[], after jsonb");
    let columns = Columns::new(&target, Declarations::of(&target.relation).unwrap().columns);
    for schema in mutants(&[SCHEMA.into()]).filter_map(|text| Schema::parse([str::from_utf8(&text).ok()?]).ok()) {
        assert!(
            [false, true].iter().all(|&is_event| describe(&schema, schema.root, is_event, &columns).fields.len() == 3)
        );
        drop(json(&schema, VALUE));
    }
}
