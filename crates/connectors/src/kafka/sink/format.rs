//! From rows to the keys and values of messages. Equal rows always give equal bytes, by which they are compared.

use arrow::array::ArrayRef;
use seamline_core::Result;
use seamline_sql::Type;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub enum SinkFormat {
    Json,
}

/// A column that goes into a key or a value.
#[derive(Clone)]
pub struct Field {
    pub name: String,
    pub ty: Type,
}

/// Encodes rows that have its fields as their columns.
pub trait Encoder {
    fn encode(&mut self, columns: &[ArrayRef], row: usize) -> Result<&[u8]>;
}

impl SinkFormat {
    /// For keys, and for values.
    pub fn encoders(&self, fields: [&[Field]; 2]) -> [Box<dyn Encoder>; 2] {
        match self {
            Self::Json => fields.map(|fields| Box::new(Json::new(fields)) as _),
        }
    }
}

/// An object with a member for each field, whose value is as `to_json` gives it.
struct Json {
    /// Each field's type, and the text before its value.
    members: Vec<(Type, String)>,
    text: String,
}

impl Json {
    fn new(fields: &[Field]) -> Self {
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
