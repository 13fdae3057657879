//! Keys for rows that have none, so that all workers can share them: each row gets one, and what they must all meet
//! gets every one. The same goes for the rows of hot keys, whose added key is their [salt](seamline_core::skew).

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, Int32Array, UInt32Array};
use arrow::datatypes::Int32Type;
use seamline_core::dictionary::decode;
use seamline_core::skew::{Deal, Salting};
use seamline_core::{Changes, Partition};
use seamline_store::{Layout, Sorted};

/// More would use more workers, and cost more copies and searches.
pub(crate) const KEYS: usize = 128;

/// Each row, with a last `Int32` column that its values pick.
pub(crate) fn one_key(mut rows: Changes) -> Changes {
    let keys = hashes(&rows, KEYS);
    rows.columns.push(Arc::new(Int32Array::from_iter_values(keys.into_iter().map(i32::from))));
    rows
}

/// The same for the rows whose `key` has one of the `hot` [`key_hashes`]. The others have 0 in that column.
pub(crate) fn hot_keys(mut rows: Changes, key: &[usize], hot: &[Partition]) -> Changes {
    if hot.is_empty() {
        rows.columns.push(Arc::new(Int32Array::from_value(0, rows.len())));
        return rows;
    }
    let salts = hashes(&rows, KEYS).into_iter().zip(key_hashes(&rows.project(key)));
    let salts = salts
        .map(|(salt, key)| i32::from(salt) * i32::from(hot.iter().fold(false, |is_hot, hot| is_hot | (*hot == key))));
    rows.columns.push(Arc::new(Int32Array::from_iter_values(salts)));
    rows
}

/// A short hash of each row, which is the same on every node and in every version.
pub(crate) fn key_hashes(keys: &Changes) -> Vec<Partition> {
    hashes(keys, Partition::MAX.into())
}

/// A longer one, by which a [`Salting`] knows its hot keys.
pub(crate) fn long_hashes(keys: &Changes) -> Vec<u32> {
    keyed_by_all(keys).key_hashes(keys).into_iter().map(|hash| (hash >> 32) as u32).collect()
}

fn hashes(rows: &Changes, count: usize) -> Vec<Partition> {
    keyed_by_all(rows).partitions(rows, count)
}

fn keyed_by_all(rows: &Changes) -> Layout {
    let types = Vec::from_iter(rows.columns.iter().map(|column| column.data_type().clone()));
    Layout::new(types, &Vec::from_iter(0..rows.columns.len()), &[])
}

/// Whether each of some `keys` is hot.
pub(crate) fn are_hot(keys: &Changes, salting: &Salting) -> BooleanArray {
    // A table of bits settles nearly all cold keys, which a search would do with branches that can't be predicted.
    let mut may_be_hot = [0u64; 256];
    let bit = |hash: u32| ((hash >> 6) as u8 as usize, 1 << (hash & 63));
    salting.hot.iter().map(|&hash| bit(hash)).for_each(|(word, mask)| may_be_hot[word] |= mask);
    let is_hot = |hash: u32| may_be_hot[bit(hash).0] & bit(hash).1 != 0 && salting.is_hot(hash);
    BooleanArray::from(Vec::from_iter(long_hashes(keys).into_iter().map(is_hot)))
}

/// The rows with a last `Int32` column for their salts. Copies come in batches of their own, of about `max_bytes`.
pub(crate) fn salted(
    mut rows: Changes,
    key: &[usize],
    salting: &Salting,
    max_bytes: usize,
) -> impl Iterator<Item = Changes> + Send + use<> {
    let (is_hot, salts) = (are_hot(&rows.project(key), salting), usize::from(salting.salts));
    let (first_salts, copied) = match &salting.deal {
        Deal::By(columns) => {
            let by = rows.project(columns);
            let picked = hashes(&by, salts).into_iter().zip(is_hot.values());
            (Int32Array::from_iter_values(picked.map(|(salt, is_hot)| i32::from(salt) * i32::from(is_hot))), None)
        }
        Deal::Copies => {
            let nulls = key.iter().filter_map(|&column| rows.columns[column].nulls());
            let hot = rows.filter(&nulls.fold(is_hot.values().clone(), |hot, nulls| &hot & nulls.inner()).into());
            // Equal rows are added up first. An `EXISTS` keeps only the key of what may be any number of rows.
            let hot = (!hot.is_empty()).then(|| Sorted::new(&keyed_by_all(&hot), &hot, 1).changes().clone());
            (Int32Array::from_value(0, rows.len()), hot.filter(|hot| !hot.is_empty()))
        }
    };
    rows.columns.push(Arc::new(first_salts));
    let copies = copied.into_iter().flat_map(move |hot| {
        let step = (max_bytes / (hot.row_bytes().into_iter().sum::<usize>() + 1)).max(1);
        (1..salts).step_by(step).map(move |first| with_each(&hot, first..salts.min(first + step)))
    });
    [rows].into_iter().chain(copies)
}

/// Each of some [`salted`] rows that were dealt as copies, once.
pub(crate) fn without_copies(rows: &Changes) -> Changes {
    let salts = decode(rows.columns.last().expect("a salt"));
    rows.filter(&salts.as_primitive::<Int32Type>().values().iter().map(|&salt| salt == 0).collect())
}

/// Each row, once with every value that such a column can have.
pub(crate) fn every_key(rows: &Changes) -> Changes {
    with_each(rows, 0..KEYS)
}

fn with_each(rows: &Changes, keys: Range<usize>) -> Changes {
    let (places, count) = (0..rows.len() * keys.len(), keys.len());
    let mut copies = rows.take(&UInt32Array::from_iter_values(places.clone().map(|place| (place / count) as u32)));
    copies
        .columns
        .push(Arc::new(Int32Array::from_iter_values(places.map(|place| (keys.start + place % count) as i32))));
    copies
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_rows_of_a_hot_key_are_copied_once_for_each_salt() {
        let rows = Changes { columns: vec![Arc::new(Int32Array::from_value(7, 1000))], weights: vec![1; 1000].into() };
        let salting = Salting { hot: long_hashes(&rows.slice(0..1)), salts: 32, deal: Deal::Copies };
        let all = Changes::concat(&Vec::from_iter(salted(rows, &[0], &salting, 1 << 20)));
        assert_eq!((all.len(), all.net_rows()), (1000 + 31, 1000 * 32));
    }
}
