//! Avro: its [`schema`]s, what they say of a table's columns ([`description`]), and its binary [`value`]s.

mod description;
mod schema;
#[cfg(test)]
mod tests;
mod value;

pub use self::description::describe;
pub use self::schema::Schema;
pub use self::value::transcribe;
