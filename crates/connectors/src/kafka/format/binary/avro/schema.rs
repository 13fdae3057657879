//! An Avro schema, as a graph of its types.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::kafka::format::binary::transcript::quoted;
use crate::kafka::format::record::Reason;

/// Each named type has a copy of its namespace.
const MAX_NAME_BYTES: usize = 1000;

/// An index into a schema's nodes. A record may contain itself.
pub type Id = usize;

#[derive(Default)]
pub struct Schema {
    pub nodes: Vec<Node>,
    pub root: Id,
    /// By namespace, a dot, and name.
    named: BTreeMap<String, Id>,
}

pub struct Node {
    pub form: Form,
    pub logical: Option<LogicalType>,
    /// What Kafka Connect's converter has noted of its own schema: the attributes that begin with `connect.`, without that.
    pub notes: Value,
}

/// How a value is encoded.
pub enum Form {
    Null,
    Boolean,
    /// An `int` or a `long`.
    Integer,
    Float,
    Double,
    Bytes,
    String,
    Fixed(usize),
    /// With its symbols as JSON.
    Enum(Vec<String>),
    Array(Id),
    Map(Id),
    Union {
        branches: Vec<Id>,
        /// The branch that isn't null, if there is just one.
        only: Option<Id>,
    },
    Record(Vec<Field>),
}

pub struct Field {
    pub name: String,
    pub aliases: Vec<String>,
    /// Its name as JSON, and a colon.
    pub label: String,
    pub ty: Id,
}

/// Times have the nanoseconds of their ticks.
#[derive(Clone, Copy)]
pub enum LogicalType {
    Decimal {
        scale: u16,
    },
    Date,
    Time(i64),
    /// In UTC.
    Timestamp(i64),
    LocalTimestamp(i64),
    Uuid,
    Duration,
}

impl Schema {
    /// The last of `texts`, which may use the names that the others define.
    pub fn parse<'a>(texts: impl IntoIterator<Item = &'a str>) -> Result<Self, Reason> {
        let mut schema = Self::default();
        for text in texts {
            let json = serde_json::from_str(text).map_err(|error| format!("it is not JSON: {error}"))?;
            schema.root = schema.add(&json, "")?;
        }
        Ok(schema)
    }

    /// The full name of a type, if it has one.
    pub fn name(&self, of: Id) -> Option<&str> {
        self.named.iter().find(|(_, id)| **id == of).map(|(name, _)| name.trim_start_matches('.'))
    }

    /// A type; or if that is only another one or null, that other.
    pub fn without_null(&self, id: Id) -> &Node {
        if let Form::Union { only: Some(only), .. } = self.nodes[id].form { &self.nodes[only] } else { &self.nodes[id] }
    }

    fn add(&mut self, json: &Value, namespace: &str) -> Result<Id, Reason> {
        let list = |name| json[name].as_array().ok_or_else(|| format!("a type lacks its {name}"));
        let (id, kind) = (self.nodes.len(), json.as_str().or(json["type"].as_str()));
        let note = |(name, it): (&String, &Value)| Some((name.strip_prefix("connect.")?.to_owned(), it.clone()));
        let notes = json.as_object().into_iter().flatten().filter_map(note).collect();
        // Only a record can be referred to before it has its form.
        self.nodes.push(Node { form: Form::Record(Vec::new()), logical: None, notes });
        let name =
            full_name(json["name"].as_str().unwrap_or_default(), json["namespace"].as_str().unwrap_or(namespace))?;
        if matches!(kind, Some("record" | "error" | "enum" | "fixed")) {
            self.named.insert(name.clone(), id);
        }
        let form = match kind {
            None if let Some(branches) = json.as_array() => self.union(branches, namespace)?,
            None if let Some(inner) = json.get("type") => return self.add(inner, namespace),
            None => return Err("it has something that is no type".into()),
            Some("null") => Form::Null,
            Some("boolean") => Form::Boolean,
            Some("int" | "long") => Form::Integer,
            Some("float") => Form::Float,
            Some("double") => Form::Double,
            Some("bytes") => Form::Bytes,
            Some("string") => Form::String,
            Some("fixed") => Form::Fixed(json["size"].as_u64().ok_or("a fixed type lacks its size")? as usize),
            Some("enum") => Form::Enum(list("symbols")?.iter().map(Value::to_string).collect()),
            Some("array") => Form::Array(self.add(&json["items"], namespace)?),
            Some("map") => Form::Map(self.add(&json["values"], namespace)?),
            Some("record" | "error") => {
                let (namespace, _) = name.rsplit_once('.').expect("a full name");
                Form::Record(list("fields")?.iter().map(|it| self.field(it, namespace)).collect::<Result<_, _>>()?)
            }
            Some(other) => {
                let found = self.named.get(&full_name(other, namespace)?).or(self.named.get(&full_name(other, "")?));
                return found.copied().ok_or_else(|| format!("it has the unknown type \"{other}\""));
            }
        };
        (self.nodes[id].logical, self.nodes[id].form) = (logical_type(json, &form), form);
        Ok(id)
    }

    fn union(&mut self, branches: &[Value], namespace: &str) -> Result<Form, Reason> {
        let branches: Vec<Id> = branches.iter().map(|it| self.add(it, namespace)).collect::<Result<_, _>>()?;
        let mut others = branches.iter().copied().filter(|&it| !matches!(self.nodes[it].form, Form::Null));
        Ok(Form::Union { only: others.next().filter(|_| others.next().is_none()), branches })
    }

    fn field(&mut self, json: &Value, namespace: &str) -> Result<Field, Reason> {
        let name = json["name"].as_str().ok_or("a field lacks its name")?;
        let aliases = json["aliases"].as_array().into_iter().flatten().filter_map(Value::as_str).map(String::from);
        let ty = self.add(&json["type"], namespace)?;
        Ok(Field { name: name.into(), aliases: aliases.collect(), label: quoted(name) + ":", ty })
    }
}

fn full_name(name: &str, namespace: &str) -> Result<String, Reason> {
    let full = if name.contains('.') { name.to_owned() } else { format!("{namespace}.{name}") };
    if full.len() > MAX_NAME_BYTES { Err("the name of a type is too long".into()) } else { Ok(full) }
}

/// A logical type that is unknown, or doesn't fit its type, is ignored, as Avro demands.
fn logical_type(json: &Value, form: &Form) -> Option<LogicalType> {
    let name = json["logicalType"].as_str()?;
    let tick = |unit| [("millis", 1_000_000), ("micros", 1000), ("nanos", 1)].into_iter().find(|it| it.0 == unit);
    Some(match (name.rsplit_once('-').unwrap_or((name, "")), form) {
        (("decimal", ""), Form::Bytes | Form::Fixed(_)) => {
            LogicalType::Decimal { scale: json.get("scale").map_or(Some(0), Value::as_u64)?.try_into().ok()? }
        }
        (("date", ""), Form::Integer) => LogicalType::Date,
        (("time", unit), Form::Integer) => LogicalType::Time(tick(unit)?.1),
        (("timestamp", unit), Form::Integer) => LogicalType::Timestamp(tick(unit)?.1),
        (("local-timestamp", unit), Form::Integer) => LogicalType::LocalTimestamp(tick(unit)?.1),
        (("uuid", ""), Form::Fixed(16)) => LogicalType::Uuid,
        (("duration", ""), Form::Fixed(12)) => LogicalType::Duration,
        _ => return None,
    })
}
