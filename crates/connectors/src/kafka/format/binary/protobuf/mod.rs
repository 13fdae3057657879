//! Protobuf: its [`schema`]s, what they say of a table's columns ([`description`]), its [`wire`] format, and its [`value`]s.

mod description;
mod schema;
#[cfg(test)]
mod tests;
mod value;
mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;

use self::description::describe;
use self::schema::{Id, Schema};
use super::transcript::Transcript;
use crate::kafka::format::columns::Columns;
use crate::kafka::format::connect;
use crate::kafka::format::record::Reason;

/// A schema, with the descriptions of those of its types that one table has met.
pub struct Codec {
    schema: Schema,
    described: BTreeMap<Id, Arc<connect::Schema>>,
}

impl Codec {
    /// For the last of `texts`, which may use the types that the others define.
    pub fn new(texts: &[String]) -> Result<Self, Reason> {
        Ok(Self { schema: Schema::parse(texts)?, described: BTreeMap::new() })
    }

    /// Writes the JSON of a `value`, which begins with the indexes of its type in the schema.
    pub fn transcribe(
        &mut self,
        mut value: &[u8],
        columns: &Columns,
        out: &mut Transcript,
    ) -> Result<Arc<connect::Schema>, Reason> {
        let id =
            self.take_type(&mut value).ok_or("it doesn't begin with the indexes of one of that schema's messages")?;
        value::transcribe(&self.schema, id, value, out)?;
        Ok(self.described.entry(id).or_insert_with(|| Arc::new(describe(&self.schema, id, columns))).clone())
    }

    /// The indexes follow their count, all in zigzag. A count of 0 stands for the first type.
    fn take_type(&self, rest: &mut &[u8]) -> Option<Id> {
        let mut number = || wire::varint(rest).ok().filter(|it| it % 2 == 0).map(|it| (it / 2) as usize);
        let (mut id, mut choices) = (*self.schema.top_level.first()?, &self.schema.top_level);
        for _ in 0..number()? {
            id = *choices.get(number()?)?;
            choices = &self.schema.messages[id].nested;
        }
        Some(id)
    }
}
