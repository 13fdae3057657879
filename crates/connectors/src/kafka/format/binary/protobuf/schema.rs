//! A Protobuf schema, as a graph of its types.
//!
//! Files are parsed, but not compiled: a registry has checked them, and leaves out the imports that it knows itself, such as those
//! that define options.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use prost::Message as _;
use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{DescriptorProto, EnumDescriptorProto, FieldDescriptorProto, FileDescriptorProto};

use super::wire::{DELIMITED, FIXED_32, FIXED_64, VARINT};
use crate::kafka::format::binary::transcript::quoted;
use crate::kafka::format::record::Reason;

/// Each type has a copy of its scope's name.
const MAX_NAME_BYTES: usize = 1000;

/// An index into a schema's messages.
pub type Id = usize;

#[derive(Default)]
pub struct Schema {
    pub messages: Vec<Message>,
    /// Each one's symbols as JSON, by their numbers.
    pub enums: Vec<BTreeMap<i32, String>>,
    /// Those of the schema's own file.
    pub top_level: Vec<Id>,
    /// By full name, which begins with a dot.
    named: BTreeMap<String, Kind>,
}

#[derive(Default)]
pub struct Message {
    /// In the order of their numbers.
    pub fields: Vec<Field>,
    /// The messages that its text declares inside it.
    pub nested: Vec<Id>,
    pub meaning: Meaning,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Meaning {
    #[default]
    Record,
    MapEntry,
    /// It stands for its only field.
    Wrapper,
    /// It stands for whichever field is set.
    Choice,
    Timestamp,
    Duration,
    Date,
    TimeOfDay,
    Decimal,
}

pub struct Field {
    pub name: String,
    /// Its name as JSON, and a colon.
    pub label: String,
    pub number: u64,
    pub kind: Kind,
    pub is_repeated: bool,
    /// Whether it is null when it isn't set. If not, it is zero or empty.
    pub has_presence: bool,
    pub oneof: Option<i32>,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Scalar(Type),
    Enum(usize),
    Message(Id),
    /// A type that the registry hasn't given. Its values are shown as the wire has them.
    Unknown,
}

impl Kind {
    pub fn wire_type(self) -> u64 {
        match self {
            Self::Scalar(Type::Double | Type::Fixed64 | Type::Sfixed64) => FIXED_64,
            Self::Scalar(Type::Float | Type::Fixed32 | Type::Sfixed32) => FIXED_32,
            Self::Scalar(Type::String | Type::Bytes) | Self::Message(_) | Self::Unknown => DELIMITED,
            Self::Scalar(_) | Self::Enum(_) => VARINT,
        }
    }
}

struct File {
    descriptor: FileDescriptorProto,
    /// If so, it doesn't declare the entries of its maps.
    is_text: bool,
}

/// A message whose fields have yet to be given their types, with its full name.
type Declared<'a> = (String, &'a DescriptorProto, &'a File);

impl Schema {
    /// The last of `texts`, which may use the types that the others define.
    pub fn parse(texts: &[String]) -> Result<Self, Reason> {
        let files: Vec<_> = texts.iter().map(|text| File::parse(text)).collect::<Result<_, _>>()?;
        let built_in = File::parse(include_str!("built_in.proto"))?;
        let (mut schema, mut declared) = (Self::default(), Vec::new());
        schema.declare_file(&built_in, &mut declared)?;
        schema
            .messages
            .iter_mut()
            .zip(&declared)
            .for_each(|(it, (name, ..))| it.meaning = meaning_of(name).unwrap_or(it.meaning));
        for file in &files {
            schema.top_level = schema.declare_file(file, &mut declared)?;
        }
        for (id, (name, message, file)) in declared.into_iter().enumerate() {
            let mut fields = Vec::from_iter(message.field.iter().map(|field| schema.field(field, &name, file)));
            fields.sort_by_key(|field| field.number);
            schema.messages[id].fields = fields;
        }
        Ok(schema)
    }

    fn declare_file<'a>(&mut self, file: &'a File, declared: &mut Vec<Declared<'a>>) -> Result<Vec<Id>, Reason> {
        let FileDescriptorProto { package, message_type, enum_type, .. } = &file.descriptor;
        let scope = package.iter().find(|it| !it.is_empty()).map(|package| format!(".{package}")).unwrap_or_default();
        self.declare(&scope, message_type, enum_type, file, declared)
    }

    /// Of two types with one name, the first counts, unless that is an enum without values.
    fn declare<'a>(
        &mut self,
        scope: &str,
        messages: &'a [DescriptorProto],
        enums: &[EnumDescriptorProto],
        file: &'a File,
        declared: &mut Vec<Declared<'a>>,
    ) -> Result<Vec<Id>, Reason> {
        if scope.len() > MAX_NAME_BYTES {
            return Err("the name of a type is too long".into());
        }
        for it in enums {
            let name = format!("{scope}.{}", it.name());
            let symbol = |symbol| if name == ".google.protobuf.NullValue" { "null".into() } else { quoted(symbol) };
            self.enums.push(it.value.iter().rev().map(|value| (value.number(), symbol(value.name()))).collect());
            let known = self.named.entry(name).or_insert(Kind::Enum(self.enums.len() - 1));
            if matches!(*known, Kind::Enum(first) if self.enums[first].is_empty()) {
                *known = Kind::Enum(self.enums.len() - 1);
            }
        }
        let mut ids = Vec::new();
        for message in messages {
            let (id, name) = (self.messages.len(), format!("{scope}.{}", message.name()));
            let is_marked = message.options.iter().any(|options| options.map_entry());
            // The parser marks the entries that it adds itself, and leaves the options in the text as they are.
            let mut options = message.options.iter().flat_map(|options| &options.uninterpreted_option);
            let is_entry = is_marked
                || options
                    .any(|it| it.name.iter().all(|it| it.name_part == "map_entry") && it.identifier_value() == "true");
            let meaning = if is_entry && message.field.len() == 2 { Meaning::MapEntry } else { Meaning::Record };
            self.messages.push(Message { meaning, ..Message::default() });
            self.named.entry(name.clone()).or_insert(Kind::Message(id));
            declared.push((name.clone(), message, file));
            self.messages[id].nested = self.declare(&name, &message.nested_type, &message.enum_type, file, declared)?;
            ids.extend((!is_marked || !file.is_text).then_some(id));
        }
        Ok(ids)
    }

    fn field(&self, field: &FieldDescriptorProto, scope: &str, file: &File) -> Field {
        let kind = match field.type_name() {
            "" => Kind::Scalar(field.r#type()),
            name => self.resolve(name, scope).unwrap_or(Kind::Unknown),
        };
        Field {
            name: field.name().into(),
            label: quoted(field.name()) + ":",
            number: field.number() as u64,
            kind,
            is_repeated: field.label() == Label::Repeated,
            has_presence: file.descriptor.syntax() != "proto3"
                || field.oneof_index.is_some()
                || field.proto3_optional()
                || matches!(kind, Kind::Message(_) | Kind::Unknown),
            oneof: field.oneof_index.filter(|_| !field.proto3_optional()),
        }
    }

    /// Looks for a name from the innermost scope outwards.
    fn resolve(&self, name: &str, mut scope: &str) -> Option<Kind> {
        while !name.starts_with('.') {
            match self.named.get(&format!("{scope}.{name}")) {
                Some(&kind) => return Some(kind),
                None => (scope, _) = scope.rsplit_once('.')?,
            }
        }
        self.named.get(name).copied()
    }
}

impl File {
    /// A registry has a file's text, or its descriptor in base 64, as some serializers send it.
    fn parse(text: &str) -> Result<Self, Reason> {
        let (descriptor, is_text) = match BASE64_STANDARD.decode(text) {
            Ok(bytes) => (FileDescriptorProto::decode(&*bytes).map_err(|error| error.to_string())?, false),
            Err(_) => (protox_parse::parse("", text).map_err(|error| error.to_string())?, true),
        };
        match descriptor.syntax() {
            "" | "proto2" | "proto3" => Ok(Self { descriptor, is_text }),
            _ => Err("its syntax is neither proto2 nor proto3".into()),
        }
    }
}

/// That of a built-in type.
fn meaning_of(name: &str) -> Option<Meaning> {
    Some(match name {
        ".google.protobuf.Timestamp" => Meaning::Timestamp,
        ".google.protobuf.Duration" => Meaning::Duration,
        ".google.protobuf.Value" => Meaning::Choice,
        ".google.type.Date" => Meaning::Date,
        ".google.type.TimeOfDay" => Meaning::TimeOfDay,
        ".confluent.type.Decimal" => Meaning::Decimal,
        ".google.protobuf.Struct" | ".google.type.Decimal" => Meaning::Wrapper,
        _ => name.ends_with("Value").then_some(Meaning::Wrapper)?,
    })
}
