//! Rows as text, on their way to being columns; and the rejects that don't get there.
//!
//! Values are read a column at a time, by the rules of SQL. A value that its column refuses costs only its own row.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, BooleanArray, Int64Array, StringArray, TimestampMicrosecondArray};
use arrow::compute::filter;
use seamline_core::ipc::batch_of;
use seamline_core::source::rejects_of;
use seamline_core::write::{Put, Replay, Write};
use seamline_core::{RelationId, Result};
use seamline_sql::{Target, Type};

/// A reason quotes the value that it is about, which may be huge.
const MAX_REASON_BYTES: usize = 500;

#[derive(Clone)]
enum Cell {
    Null,
    /// As in the row that the one before removes.
    Unchanged,
    Text(Range<usize>),
}

/// Rows for one table, in order.
pub struct Rows {
    target: Target,
    types: Vec<Type>,
    /// For each column, whether a deletion needs it to name its row.
    identifies: Vec<bool>,
    text: String,
    /// Row after row.
    cells: Vec<Cell>,
    deletes: Vec<bool>,
}

/// Why a row can't be written.
pub struct Fault {
    pub reason: String,
    /// Whether it isn't even clear which row is meant.
    in_identity: bool,
}

/// What becomes of the row that a faulty one was to replace.
#[derive(Clone, Copy, PartialEq)]
pub enum Predecessor {
    Stays,
    Goes,
}

impl Rows {
    pub fn new(target: Target) -> Self {
        let identifies = target.columns.iter().map(|it| target.relation.is_bag() || target.key().contains(it));
        let (types, identifies) = (target.types(), identifies.collect());
        Self { target, types, identifies, text: String::new(), cells: Vec::new(), deletes: Vec::new() }
    }

    pub fn target(&self) -> &Target {
        &self.target
    }

    pub fn identifies(&self, column: usize) -> bool {
        self.identifies[column]
    }

    pub fn len(&self) -> usize {
        self.deletes.len()
    }

    pub fn bytes(&self) -> usize {
        self.text.len() + self.cells.len() * size_of::<Cell>()
    }

    /// Adds a row of NULLs, or the deletion of one.
    pub fn push(&mut self, delete: bool) {
        self.deletes.push(delete);
        self.cells.resize(self.len() * self.types.len(), Cell::Null);
    }

    pub fn truncate(&mut self, rows: usize) {
        self.deletes.truncate(rows);
        self.cells.truncate(rows * self.types.len());
    }

    /// Gives a column of the last row its value, unless that row is a deletion that doesn't need it.
    pub fn set(&mut self, column: usize, value: &str) {
        if self.identifies[column] || self.deletes.last() == Some(&false) {
            self.text.push_str(value);
            *self.last(column) = Cell::Text(self.text.len() - value.len()..self.text.len());
        }
    }

    pub fn set_unchanged(&mut self, column: usize) {
        *self.last(column) = Cell::Unchanged;
    }

    fn last(&mut self, column: usize) -> &mut Cell {
        let at = self.cells.len() - self.types.len() + column;
        &mut self.cells[at]
    }

    fn cell(&self, row: usize, column: usize) -> &Cell {
        &self.cells[row * self.types.len() + column]
    }

    pub fn get(&self, row: usize, column: usize) -> Option<&str> {
        if let Cell::Text(range) = self.cell(row, column) { Some(&self.text[range.clone()]) } else { None }
    }

    pub fn clear(&mut self) {
        self.text.clear();
        self.truncate(0);
    }

    /// The write of all rows that can be written, and what is wrong with the others.
    pub fn decode(&self, predecessor: Predecessor) -> Result<(Replay, BTreeMap<usize, Fault>)> {
        let mut faults = BTreeMap::new();
        let mut arrays: Vec<_> = (0..self.types.len()).map(|column| self.column(column, &mut faults)).collect();

        let (mut keeps, mut deletes, mut unchanged) = (Vec::<bool>::new(), Vec::new(), Vec::new());
        for row in 0..self.len() {
            let mut gaps = (0..self.types.len()).filter(|&it| matches!(self.cell(row, it), Cell::Unchanged)).peekable();
            if gaps.peek().is_some() && keeps.last() != Some(&true) {
                let reason = "it keeps values of a row that was rejected".into();
                faults.entry(row).or_insert(Fault { reason, in_identity: false });
            }
            let fault = faults.get(&row);
            keeps.push(fault.is_none_or(|fault| predecessor == Predecessor::Goes && !fault.in_identity));
            if keeps[row] {
                unchanged.extend(gaps.filter(|_| fault.is_none()).map(|column| (deletes.len(), column)));
                deletes.push(self.deletes[row] || fault.is_some());
            }
        }
        if deletes.len() < self.len() {
            let keeps = BooleanArray::from(keeps);
            arrays = arrays.iter().map(|array| filter(array, &keeps)).collect::<Result<_, _>>()?;
        }

        // As with a deletion, the NULLs of a row that is yet to be completed don't count.
        let mut incomplete = deletes.clone();
        unchanged.iter().for_each(|&(row, _)| incomplete[row] = true);
        let put = self.target.put(arrays, incomplete).map_err(|(_, error)| error)?;
        let deletes = if deletes.contains(&true) { deletes } else { Vec::new() };
        Ok((Replay { truncates: false, put: Put { deletes, ..put }, unchanged }, faults))
    }

    /// A column, with NULL in place of each value that is at fault.
    fn column(&self, index: usize, faults: &mut BTreeMap<usize, Fault>) -> ArrayRef {
        let (column, in_identity) = (&self.target.relation.columns[index], self.identifies[index]);
        let mut blame = |row, reason: &str| {
            let reason = format!("column \"{}\": {reason}", column.name);
            faults.entry(row).or_insert(Fault { reason, in_identity }).in_identity |= in_identity;
        };
        let mut values: Vec<_> = (0..self.len()).map(|row| self.get(row, index)).collect();
        for row in (0..self.len()).filter(|&row| column.not_null && values[row].is_none()) {
            if in_identity || !self.deletes[row] && matches!(self.cell(row, index), Cell::Null) {
                blame(row, "it is missing or null, which it must not be");
            }
        }
        // Each pass goes on behind the last fault, so that many faults cost no more than one.
        let mut start = 0;
        loop {
            match self.types[index].parse(values[start..].iter().copied()) {
                Ok(array) if start == 0 => return array,
                Ok(_) => start = 0,
                Err((row, error)) => {
                    blame(start + row, &error.message);
                    values[start + row] = None;
                    start += row + 1;
                }
            }
        }
    }
}

/// A message that went to no table of its own.
pub struct Reject {
    pub producer: String,
    pub offset: u64,
    pub reason: String,
    pub key: Option<Vec<u8>>,
    pub message: Option<Vec<u8>>,
}

/// The write that adds `rejects` to those of a table, if there are any.
pub fn write_rejects(table: RelationId, rejects: &mut Vec<Reject>) -> Option<Write> {
    let rejects = Some(take(rejects)).filter(|rejects| !rejects.is_empty())?;
    let reason = |it: &Reject| it.reason[..it.reason.floor_char_boundary(MAX_REASON_BYTES)].replace('\0', "\\0");
    let columns: Vec<ArrayRef> = vec![
        Arc::new(StringArray::from_iter_values(rejects.iter().map(|it| &it.producer))),
        Arc::new(Int64Array::from_iter_values(rejects.iter().map(|it| it.offset as i64))),
        Arc::new(StringArray::from_iter_values(rejects.iter().map(reason))),
        Arc::new(BinaryArray::from_iter(rejects.iter().map(|it| it.key.as_deref()))),
        Arc::new(BinaryArray::from_iter(rejects.iter().map(|it| it.message.as_deref()))),
        Arc::new(TimestampMicrosecondArray::from_value(chrono::Utc::now().timestamp_micros(), rejects.len())),
    ];
    Some(Write::Put(Put { table: rejects_of(table), rows: batch_of(columns, rejects.len()), deletes: Vec::new() }))
}
