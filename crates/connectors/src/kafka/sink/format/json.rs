//! An object with a member for each field, whose value is as `to_json` gives it.

use arrow::array::ArrayRef;
use seamline_core::Result;
use seamline_sql::{Field, Type};
use serde::de::IgnoredAny;
use serde_json::{Deserializer, Value};

use super::Encoder;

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

impl Encoder for Json {
    fn encode(&mut self, columns: &[ArrayRef], row: usize) -> Result<&[u8]> {
        self.text.clear();
        for ((ty, before), values) in self.members.iter().zip(columns) {
            self.text.push_str(before);
            ty.print_json(values, row, &mut self.text)?;
        }
        self.text.push('}');
        Ok(self.text.as_bytes())
    }
}
