//! An object with a member for each field, whose value is as `to_json` gives it.

use arrow::array::ArrayRef;
use seamline_core::Result;
use seamline_sql::{Field, Type};

use super::Encoder;

pub struct Json {
    /// Each field's type, and the text before its value.
    members: Vec<(Type, String)>,
    text: String,
}

impl Json {
    pub fn new(fields: &[Field]) -> Self {
        let member = |(index, Field { name, ty }): (usize, &Field)| {
            (*ty, format!("{}{}:", if index == 0 { '{' } else { ',' }, serde_json::Value::from(&**name)))
        };
        Self { members: fields.iter().enumerate().map(member).collect(), text: String::new() }
    }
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
