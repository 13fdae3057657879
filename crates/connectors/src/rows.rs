//! Rows as text, on their way to being columns.
//!
//! Values are read a column at a time, by the rules of SQL. A value that its column refuses affects only its own row.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::filter;
use seamline_core::Result;
use seamline_core::catalog::Column;
use seamline_core::write::{Put, Replay};
use seamline_sql::{Target, Type};

/// A reason quotes the value that it is about, which may be huge.
const MAX_REASON_BYTES: usize = 600;

#[derive(Clone)]
enum Cell {
    Null,
    /// As in the row that the one before removes.
    Unchanged,
    Text(Range<usize>),
}

/// Rows for one table, in order. A column's index is its place among the target's.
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

/// The values that their columns can't hold, by row and column, each with the reason.
pub type Faults = BTreeMap<(usize, usize), String>;

impl Rows {
    pub fn new(target: Target) -> Self {
        let identifies = target.columns.iter().map(|it| target.relation.is_bag() || target.key().contains(it));
        let (types, identifies) = (target.types(), identifies.collect());
        Self { target, types, identifies, text: String::new(), cells: Vec::new(), deletes: Vec::new() }
    }

    pub fn target(&self) -> &Target {
        &self.target
    }

    pub fn column(&self, index: usize) -> &Column {
        &self.target.relation.columns[self.target.columns[index]]
    }

    /// Whether a column is in the primary key.
    pub fn is_key(&self, index: usize) -> bool {
        self.target.key().contains(&self.target.columns[index])
    }

    pub fn types(&self) -> &[Type] {
        &self.types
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

    pub fn is_deletion(&self, row: usize) -> bool {
        self.deletes[row]
    }

    pub fn is_unchanged(&self, row: usize, column: usize) -> bool {
        matches!(self.cell(row, column), Cell::Unchanged)
    }

    pub fn clear(&mut self) {
        self.truncate(0);
        self.text = Default::default();
    }

    /// The columns, with NULL in place of each value that is at fault.
    pub fn parse(&self) -> (Vec<ArrayRef>, Faults) {
        let mut faults = Faults::new();
        ((0..self.types.len()).map(|column| self.parse_column(column, &mut faults)).collect(), faults)
    }

    /// The write of the rows that it `keeps`, given their parsed columns. A row with unchanged values that are not at
    /// fault may be kept only together with the deletion before it.
    pub fn replay(&self, mut columns: Vec<ArrayRef>, faults: &Faults, keeps: impl Fn(usize) -> bool) -> Result<Replay> {
        let keeps = BooleanArray::from(Vec::from_iter((0..self.len()).map(keeps)));
        // As with a deletion, the NULLs of a row that is incomplete don't count against NOT NULL.
        let (mut deletes, mut incomplete, mut unchanged) = (Vec::new(), Vec::new(), Vec::new());
        for row in keeps.values().set_indices() {
            let gaps =
                (0..self.types.len()).filter(|&it| self.is_unchanged(row, it) && !faults.contains_key(&(row, it)));
            let gaps_before = unchanged.len();
            unchanged.extend(gaps.map(|column| (deletes.len(), self.target.columns[column])));
            let has_fault = faults.range((row, 0)..(row + 1, 0)).next().is_some();
            incomplete.push(self.deletes[row] || has_fault || unchanged.len() > gaps_before);
            deletes.push(self.deletes[row]);
        }
        if deletes.len() < self.len() {
            columns = columns.iter().map(|array| filter(array, &keeps)).collect::<Result<_, _>>()?;
        }
        let put = self.target.put(columns, incomplete).map_err(|(_, error)| error)?;
        let deletes = if deletes.contains(&true) { deletes } else { Vec::new() };
        Ok(Replay { unchanged, ..Put { deletes, ..put }.into() })
    }

    fn parse_column(&self, index: usize, faults: &mut Faults) -> ArrayRef {
        let column = self.column(index);
        let mut blame = |row, reason: &str| drop(faults.insert((row, index), reason.to_owned()));
        let mut values: Vec<_> = (0..self.len()).map(|row| self.get(row, index)).collect();
        for row in (0..self.len()).filter(|&row| column.not_null && values[row].is_none()) {
            if self.identifies[index] || !self.deletes[row] && matches!(self.cell(row, index), Cell::Null) {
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

/// Whether the text of a number has other digits than zeros more than `scale` places after its point.
pub fn exceeds_scale(text: &str, scale: i64) -> bool {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let fraction = mantissa.split_once('.').map_or(0, |(_, digits)| digits.len());
    let Some(zeros) = mantissa.bytes().rev().filter(u8::is_ascii_digit).position(|it| it != b'0') else { return false };
    exponent.parse().is_ok_and(|exponent| fraction as i64 - zeros as i64 > scale.saturating_add(exponent))
}

/// A reason as a rejects table stores it.
pub fn shortened(reason: &str) -> String {
    reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].replace('\0', "\\0")
}
