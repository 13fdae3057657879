//! The format of runs, beneath its checksums. A block that is accepted must unpack.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, Decimal128Array, Int64Array, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use seamline_core::Changes;
use seamline_store::{Block, Layout, Sorted};

use crate::mutate::Input;

/// A block may rightly say that it has billions of equal rows, which would take long to unpack.
const MOST_ROWS: usize = 100_000;

static LAYOUT: LazyLock<Layout> =
    LazyLock::new(|| Layout::new(columns(0).iter().map(|column| column.data_type().clone()).collect(), &[0], &[]));

pub fn columns(rows: i64) -> Vec<ArrayRef> {
    let numbers = Int64Array::from_iter((0..rows).map(|row| (row % 5 != 3).then_some(row * row)));
    let wide = Decimal128Array::from_iter_values((0..rows).map(|row| i128::from(row) << 70));
    let few = StringArray::from_iter((0..rows).map(|row| [Some("größer"), None, Some("")][row as usize % 3]));
    let types = [DataType::Int64, DataType::Int32, DataType::Boolean, DataType::Float64, DataType::Utf8];
    let narrow = types.iter().map(|to| cast(&numbers, to).expect("a cast of small numbers"));
    narrow
        .chain([Arc::new(wide) as ArrayRef, cast(&few, &DataType::Binary).expect("text as bytes"), Arc::new(few)])
        .collect()
}

/// The footer is a part of its own, so that it gets half of all changes, and its length stays right.
pub fn blocks() -> Vec<Input> {
    let block = |rows| {
        let changes = Changes { columns: columns(rows), weights: (0..rows).map(|row| row % 4 * 2 - 1).collect() };
        let block = Block::pack(&Sorted::new(&LAYOUT, &changes, 4));
        let (rest, len) = block.bytes().split_last_chunk().expect("a footer's length");
        let (planes, footer) = rest.split_at(rest.len() - u32::from_le_bytes(*len) as usize);
        let input = vec![planes.to_vec(), footer.to_vec()];
        assert_eq!(unpack(&input), "unpacked");
        input
    };
    [0, 1, 7, 40, 400].map(block).into()
}

pub fn unpack(input: &Input) -> String {
    let len = (input[input.len() - 1].len() as u32).to_le_bytes();
    let sent = postcard::to_stdvec(&[&input.concat()[..], &len].concat()).expect("writing to memory");
    let Ok(block) = postcard::from_bytes::<Block>(&sent) else { return "a bad footer".into() };
    if block.rows() > MOST_ROWS || !block.types().eq(LAYOUT.types()) {
        return "another block".into();
    }
    block
        .check_strings()
        .map(|()| Block::merge(&LAYOUT, &[block]))
        .map_or_else(|error| error.message, |_| "unpacked".into())
}
