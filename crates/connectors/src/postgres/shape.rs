//! Whether a table can mirror one upstream, and go on doing so.
//!
//! The [`Link`] between the two is fixed when the table is created. Upstream may be renamed, and gain or lose other
//! columns; but a linked column keeps its name and its type, and the key stays the key, or else the table stops.

use std::collections::BTreeSet;

use seamline_core::catalog::{Kind, Relation};
use seamline_sql::Type;
use serde::{Deserialize, Serialize};

use super::wire::Layout;

const VARCHAR: u32 = 1043;
const TEXT: u32 = 25;

/// Why a table can't follow.
pub type Reason = String;

/// A table upstream, as its catalog has it.
#[derive(Deserialize)]
pub struct Shape {
    pub oid: u32,
    /// With its schema, and quoted as need be.
    pub name: String,
    /// Not a view, partitioned, unlogged or temporary.
    is_plain: bool,
    is_owned: bool,
    /// `pg_class.relreplident`.
    identity: char,
    /// The columns of the index that is its replica identity, or else of its primary key.
    key: BTreeSet<String>,
    columns: Vec<Column>,
}

#[derive(Deserialize)]
struct Column {
    name: String,
    number: i16,
    ty: (u32, i32),
    type_name: String,
    is_generated: bool,
}

/// Which table upstream a table mirrors, and which column each of its own.
#[derive(Clone, Serialize, Deserialize)]
pub struct Link {
    pub oid: u32,
    /// Its name when the link was made.
    pub name: String,
    columns: Vec<LinkedColumn>,
    key: BTreeSet<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct LinkedColumn {
    name: String,
    number: i16,
    ty: (u32, i32),
}

impl Shape {
    /// The query for the shapes of the tables whose OIDs this SQL lists.
    pub fn query(oids: &str) -> String {
        format!(
            "SELECT json_build_object('oid', c.oid::int8, 'name', format('%I.%I', n.nspname, c.relname),
                'is_plain', c.relkind = 'r' AND c.relpersistence = 'p', 'is_owned', pg_has_role(c.relowner, 'USAGE'),
                'identity', c.relreplident,
                'key', ARRAY(SELECT a.attname FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid
                    WHERE i.indrelid = c.oid AND i.indimmediate AND a.attnum = ANY(i.indkey[0:i.indnkeyatts - 1])
                    AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END),
                'columns', ARRAY(SELECT json_build_object('name', attname, 'number', attnum,
                    'ty', ARRAY[atttypid::int8, atttypmod], 'type_name', format_type(atttypid, atttypmod),
                    'is_generated', attgenerated <> '')
                    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.oid IN ({oids})"
        )
    }

    /// Whether PostgreSQL refuses to update or delete its rows while it is published.
    pub fn is_insert_only(&self) -> bool {
        self.identity != 'f' && self.key.is_empty()
    }

    /// Gives a table all columns that are in the log, and the key. Where their own type won't do, they are text.
    pub fn lend_columns(&self, table: &mut Relation) {
        let mut key = Vec::new();
        for theirs in self.columns.iter().filter(|column| !column.is_generated) {
            let is_key = self.key.contains(&theirs.name);
            let ty = Type::named(&theirs.type_name).ok().or(Type::from_oid(theirs.ty.0));
            let ty = ty.filter(|&ty| can_hold(ty, theirs.ty, is_key) && (!is_key || ty.can_be_key()));
            let mut column = ty.unwrap_or(Type::Text).column_named(theirs.name.clone());
            column.not_null = is_key;
            key.extend(is_key.then_some(table.columns.len()));
            table.columns.push(column);
        }
        table.kind = Kind::Table { key };
    }

    pub fn link(&self, table: &Relation) -> Result<Link, Reason> {
        let (Kind::Table { key }, name) = (&table.kind, &self.name) else { unreachable!("a source feeds a table") };
        if !self.is_plain {
            return Err(format!("{name} is not a plain, logged table"));
        } else if table.columns.is_empty() {
            return Err(format!("{name} has no columns"));
        } else if !self.is_owned {
            return Err(format!("only the owner of {name} may publish it"));
        }
        let mut columns = Vec::new();
        for (index, own) in table.columns.iter().enumerate() {
            let theirs = self.columns.iter().find(|column| column.name == own.name);
            let theirs = theirs.ok_or_else(|| format!("{name} has no column \"{}\"", own.name))?;
            if theirs.is_generated {
                return Err(format!("column \"{}\" of {name} is generated, and so is not in the log", own.name));
            } else if !can_hold(Type::of(own), theirs.ty, key.contains(&index)) {
                let (column, ty) = (&own.name, &theirs.type_name);
                return Err(format!("column \"{column}\" of {name} is {ty}: give it that type here too, or text"));
            }
            columns.push(LinkedColumn { name: own.name.clone(), number: theirs.number, ty: theirs.ty });
        }
        let key = key.iter().map(|&index| table.columns[index].name.clone()).collect();
        let link = Link { oid: self.oid, name: name.clone(), columns, key };
        link.check(self).map(|()| link)
    }
}

impl Link {
    pub fn column_names(&self) -> impl Iterator<Item = &str> {
        self.columns.iter().map(|column| column.name.as_str())
    }

    /// Whether it holds for the table as it is now. This finds the changes that leave no trace in the log.
    pub fn check(&self, shape: &Shape) -> Result<(), Reason> {
        for own in &self.columns {
            let theirs = shape.columns.iter().find(|column| column.number == own.number && column.name == own.name);
            self.check_column(own, theirs.map(|column| column.ty))?;
        }
        if !shape.is_plain || shape.identity == 'n' {
            return Err(format!("{} is unlogged, or has the replica identity NOTHING", shape.name));
        }
        self.check_key(shape.identity == 'f' && self.key.is_empty(), &shape.key)
    }

    /// Where each of its columns lies in the log's rows, if it holds for those.
    pub fn places(&self, layout: &Layout) -> Result<Vec<usize>, Reason> {
        let identity = layout.columns.iter().filter(|column| column.in_identity).map(|column| column.name.clone());
        let place = |own: &LinkedColumn| {
            let place = layout.columns.iter().position(|column| column.name == own.name);
            self.check_column(own, place.map(|place| layout.columns[place].ty)).map(|()| place.unwrap_or_default())
        };
        let places = self.columns.iter().map(place).collect::<Result<_, _>>()?;
        self.check_key(layout.is_full, &identity.collect()).map(|()| places)
    }

    fn check_column(&self, own: &LinkedColumn, now: Option<(u32, i32)>) -> Result<(), Reason> {
        // Between these, PostgreSQL changes a column's type only if all its values fit as they are.
        let is_string = |(oid, _): (u32, i32)| oid == VARCHAR || oid == TEXT;
        match now {
            Some(ty) if ty == own.ty || is_string(ty) && is_string(own.ty) => Ok(()),
            Some(_) => Err(format!("the type of column \"{}\" of {} has changed", own.name, self.name)),
            None => Err(format!("column \"{}\" of {} has been dropped or renamed", own.name, self.name)),
        }
    }

    fn check_key(&self, has_whole_rows: bool, theirs: &BTreeSet<String>) -> Result<(), Reason> {
        let list = |key: &BTreeSet<String>| match Vec::from_iter(key.iter().cloned()).join(", ") {
            columns if columns.is_empty() => "no key".to_owned(),
            columns => format!("the key ({columns})"),
        };
        match has_whole_rows || *theirs == self.key {
            true => Ok(()),
            false => Err(format!("{} has {}, but this table has {}", self.name, list(theirs), list(&self.key))),
        }
    }
}

/// Whether values of their type keep their meaning in ours. One that is too large is rejected when it comes.
fn can_hold(own: Type, (oid, modifier): (u32, i32), is_key: bool) -> bool {
    use Type::*;
    let scale = |modifier: i32| (modifier >= 4).then_some((modifier - 4) & 0x7ff);
    match (own, Type::from_oid(oid)) {
        (Text | Varchar(_), _) => true,
        (SmallInt | Int | BigInt | Numeric | Decimal { .. }, Some(SmallInt | Int | BigInt)) => true,
        // Rounding would make two keys one.
        (Decimal { .. }, Some(Numeric)) if is_key => {
            scale(modifier).is_some_and(|it| Some(it) <= scale(own.modifier()))
        }
        (_, theirs) => theirs.is_some_and(|theirs| theirs.oid() == own.oid()),
    }
}
