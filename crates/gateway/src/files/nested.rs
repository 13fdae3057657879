//! Parquet's structs, maps and lists as JSON. The values within them are as `to_jsonb` gives those of the nearest SQL type.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::DataType;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;
use seamline_sql::{Type, push_json_string};

/// Gives values that aren't nested as a column of some SQL type.
pub type Leaf = fn(&ArrayRef) -> Result<(Type, ArrayRef)>;

/// Some values, ready to be printed.
struct Node {
    nulls: Option<NullBuffer>,
    parts: Parts,
}

enum Parts {
    Leaf(Type, ArrayRef),
    /// Each field's name is in quotes, before a colon.
    Struct(Vec<(String, Node)>),
    /// The offsets count from the first of them, as the nodes have only the parts that those reach.
    List(OffsetBuffer<i32>, Box<Node>),
    Map(OffsetBuffer<i32>, Box<[Node; 2]>),
}

/// A column of `json` or `jsonb`.
pub fn to_json(values: &ArrayRef, ty: Type, leaf: Leaf) -> Result<ArrayRef> {
    let (node, mut text) = (Node::new(values, leaf)?, String::new());
    let print = |row| {
        let start = text.len();
        values.is_valid(row).then(|| node.print(row, &mut text).map(|()| start..text.len())).transpose()
    };
    let ranges = (0..values.len()).map(print).collect::<Result<Vec<_>>>()?;
    ty.parse(ranges.into_iter().map(|range| Some(&text[range?]))).map_err(|(_, error)| error)
}

impl Node {
    fn new(values: &ArrayRef, leaf: Leaf) -> Result<Self> {
        let reached = |parts: &ArrayRef, offsets: &OffsetBuffer<i32>| {
            Self::new(&parts.slice(offsets[0] as usize, (offsets[offsets.len() - 1] - offsets[0]) as usize), leaf)
        };
        let parts = match values.data_type() {
            DataType::Struct(fields) => {
                let member = |(name, column): (&String, _)| {
                    let mut key = String::new();
                    push_json_string(name, &mut key);
                    Ok((key + ":", Self::new(column, leaf)?))
                };
                let fields = fields.iter().map(|it| it.name()).zip(values.as_struct().columns());
                Parts::Struct(fields.map(member).collect::<Result<_>>()?)
            }
            DataType::List(_) => {
                let lists = values.as_list::<i32>();
                Parts::List(lists.offsets().clone(), reached(lists.values(), lists.offsets())?.into())
            }
            DataType::Map(..) => {
                let (maps, offsets) = (values.as_map(), values.as_map().offsets());
                Parts::Map(offsets.clone(), [reached(maps.keys(), offsets)?, reached(maps.values(), offsets)?].into())
            }
            _ => leaf(values).map(|(ty, values)| Parts::Leaf(ty, values))?,
        };
        Ok(Self { nulls: values.logical_nulls(), parts })
    }

    fn print(&self, row: usize, out: &mut String) -> Result<()> {
        let range = |offsets: &OffsetBuffer<i32>| {
            (offsets[row] - offsets[0]) as usize..(offsets[row + 1] - offsets[0]) as usize
        };
        match &self.parts {
            _ if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => {
                out.push_str("null");
                Ok(())
            }
            Parts::Leaf(ty, values) => ty.print_json(values, row, out),
            Parts::Struct(fields) => print_all(['{', '}'], 0..fields.len(), out, |field, out| {
                out.push_str(&fields[field].0);
                fields[field].1.print(row, out)
            }),
            Parts::List(offsets, elements) => {
                print_all(['[', ']'], range(offsets), out, |at, out| elements.print(at, out))
            }
            Parts::Map(offsets, entries) => print_all(['{', '}'], range(offsets), out, |at, out| {
                let start = out.len();
                entries[0].print(at, out)?;
                // A key of JSON is a string.
                if !out[start..].starts_with('"') {
                    let key = out.split_off(start);
                    push_json_string(&key, out);
                }
                out.push(':');
                entries[1].print(at, out)
            }),
        }
    }
}

fn print_all(
    [open, close]: [char; 2],
    parts: Range<usize>,
    out: &mut String,
    print: impl Fn(usize, &mut String) -> Result<()>,
) -> Result<()> {
    checkpoint(parts.len());
    out.push(open);
    for part in parts.clone() {
        out.extend((part > parts.start).then_some(','));
        print(part, out)?;
    }
    out.push(close);
    Ok(())
}
