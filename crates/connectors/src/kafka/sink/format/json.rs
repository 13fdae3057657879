//! An object with a member for each field, whose value is as `to_json` gives it.

use arrow::array::ArrayRef;
use seamline_core::Result;
use seamline_sql::{Field, Type};
use serde::de::IgnoredAny;
use serde_json::{Deserializer, Value};

use super::Encoder;
use crate::kafka::format::json::NULL_VALUE;

pub struct Json {
    /// Each field's type, and the text before its value.
    members: Vec<(Type, String)>,
    text: String,
}

impl Json {
    pub fn new(fields: &[Field]) -> Self {
        let member = |(index, Field { name, ty }): (usize, &Field)| {
            (*ty, format!("{}{}:", if index == 0 { '{' } else { ',' }, Value::from(&**name)))
        };
        Self { members: fields.iter().enumerate().map(member).collect(), text: String::new() }
    }

    /// Whether an `object` has just these members, in this order, and none in another spelling than its field's type gives.
    pub fn spells_like(&self, object: &[u8]) -> bool {
        let after_member = |text: &'_ [u8], (ty, before): &(Type, String)| {
            let mut values = Deserializer::from_slice(text.strip_prefix(before.as_bytes())?).into_iter::<IgnoredAny>();
            values.next()?.ok()?;
            let value = str::from_utf8(&text[before.len()..][..values.byte_offset()]).ok()?;
            respelt(*ty, value).is_none_or(|own| own == value).then_some(before.len() + value.len())
        };
        let rest = self.members.iter().try_fold(object, |text, member| Some(&text[after_member(text, member)?..]));
        rest == Some(b"}")
    }
}

/// How a type spells the scalar that is written as `json`, if it can hold that.
fn respelt(ty: Type, json: &str) -> Option<String> {
    let text = match serde_json::from_str(json).ok()? {
        Value::String(text) => text,
        Value::Number(_) | Value::Bool(_) => json.into(),
        Value::Null | Value::Array(_) | Value::Object(_) => return None,
    };
    let mut own = String::new();
    ty.print_json(&ty.parse([Some(&*text)]).ok()?, 0, &mut own).ok().map(|()| own)
}

/// As `to_json` does, but so that JSON's null can be told from NULL.
fn print(ty: Type, values: &ArrayRef, row: usize, out: &mut String) -> Result<()> {
    let document = |text: Option<String>| match text {
        Some(text) if text.trim() == "null" => NULL_VALUE.into(),
        text => text.unwrap_or_else(|| "null".into()),
    };
    match (ty, ty.element()) {
        (Type::Json | Type::Jsonb, _) => out.push_str(&document(ty.to_text(values, row))),
        (_, Some(Type::Json | Type::Jsonb)) if values.is_valid(row) => {
            // All arrays are stored as their text.
            let mut texts = String::new();
            Type::named("text[]")?.print_json(values, row, &mut texts)?;
            let texts: Vec<Option<String>> = serde_json::from_str(&texts).expect("just printed");
            out.extend(["[", &Vec::from_iter(texts.into_iter().map(document)).join(","), "]"]);
        }
        _ => ty.print_json(values, row, out)?,
    }
    Ok(())
}

impl Encoder for Json {
    fn encode(&mut self, columns: &[ArrayRef], row: usize) -> Result<&[u8]> {
        self.text.clear();
        for ((ty, before), values) in self.members.iter().zip(columns) {
            self.text.push_str(before);
            print(*ty, values, row, &mut self.text)?;
        }
        self.text.push('}');
        Ok(self.text.as_bytes())
    }
}
