use serde::de::IgnoredAny;

use super::Codec;
use crate::kafka::format::binary::transcript::Transcript;
use crate::kafka::format::columns::Columns;
use crate::tests::mutants;

const SCHEMA: &str = r#"syntax = "proto3"; package a; message Node {
    sint32 n = 1; repeated E list = 2; map<bool, google.protobuf.Value> map = 3; enum E { X = 0; }
    oneof one { Node next = 4; .google.protobuf.Timestamp at = 5; confluent.type.Decimal d = 6; }
    message Inner { repeated Entry map = 1; message Entry { option map_entry = true; string key = 1; float value = 2; } } }"#;
const VALUES: [&[u8]; 4] = [
    b"\0\x10\0\x08\x01\x12\x02\0\x07\x1a\x04\x12\x02\x20\x01\x08\x03\x2a\x04\x08\x01\x10\x01",
    b"\0\x22\x02\x10\0\x2a\0\x22\x02\x08\x02\x22\x02\x10\x01",
    b"\0\x32\x05\x0a\x01\xff\x18\x02",
    b"\x04\0\0\x0a\x03\x0a\x01k",
];

fn json(codec: &mut Codec, value: &[u8]) -> Result<String, String> {
    let mut out = Transcript::default();
    out.begin(value.len());
    codec.transcribe(value, &Columns::default(), &mut out)?;
    for text in out.fields.iter().map(|field| &out.json()[field.clone()]).chain([out.json()]) {
        serde_json::from_str::<IgnoredAny>(text).unwrap();
    }
    Ok(out.json().into())
}

#[test]
fn fields_may_come_in_any_order_and_more_than_once() {
    let mut codec = Codec::new(&[SCHEMA.into()]).unwrap();
    let expected = [
        r#"{"n":-2,"list":["X","X",7],"map":{"false":true},"next":null,"at":"1970-01-01 00:00:01+00","d":null}"#,
        r#"{"n":0,"list":[],"map":{},"next":{"n":1,"list":[1],"map":{},"next":null,"at":null,"d":null},"at":null,"d":null}"#,
        r#"{"n":0,"list":[],"map":{},"next":null,"at":null,"d":-0.01}"#,
        r#"{"map":{"k":0.0}}"#,
    ];
    assert_eq!(VALUES.map(|value| json(&mut codec, value).unwrap()), expected);
}

#[test]
fn values_and_schemas_are_bounded_in_size_and_depth() {
    let mut codec = Codec::new(&[SCHEMA.into()]).unwrap();
    let nested = (0..1000).fold(Vec::new(), |inner: Vec<u8>, _| {
        let mut outer = Vec::new();
        prost::encoding::bytes::encode(4, &inner, &mut outer);
        outer
    });
    assert!(json(&mut codec, &[vec![0], nested].concat()).unwrap_err().contains("nested"));
    assert!(json(&mut codec, &[vec![0], b"\x10\0".repeat(1 << 20)].concat()).unwrap_err().contains("elements"));
    let mut wide = Codec::new(&[format!("message M {{ repeated M {} = 1; }}", "m".repeat(10_000))]).unwrap();
    assert!(json(&mut wide, &[vec![0], b"\x0a\0".repeat(1000)].concat()).unwrap_err().contains("expands"));
    for (start, level) in [("", "message M {"), ("message M {", "optional group G = 1 {"), ("option (a) = ", "{a:")] {
        assert!(Codec::new(&[start.to_owned() + &level.repeat(50_000)]).is_err());
    }
}

#[test]
fn any_value_under_any_schema_gives_json_or_a_reason() {
    let mut codec = Codec::new(&[SCHEMA.into()]).unwrap();
    let is_new_and_valid = |value: &Vec<u8>| !VALUES.contains(&&value[..]) && json(&mut codec, value).is_ok();
    assert!(mutants(&VALUES.map(Vec::from)).filter(is_new_and_valid).count() > 100);
    let samples = [SCHEMA.into()];
    let texts = mutants(&samples).filter_map(|text| String::from_utf8(text).ok()).filter(|text| text != SCHEMA);
    for mut codec in texts.filter_map(|text| Codec::new(&[text]).ok()) {
        VALUES.iter().for_each(|value| drop(json(&mut codec, value)));
    }
}
