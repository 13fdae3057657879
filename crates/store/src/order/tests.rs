use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::SortOptions;
use arrow::row::{RowConverter, SortField};
use rand::prelude::*;
use seamline_core::Changes;
use seamline_core::ones::ones;
use seamline_core::plan::SortKey;

use super::*;
use crate::read::probes::Probes;
use crate::{Block, Combiner, Layout, Loose, RadixPartitioner, Sorted};

fn random_column(rng: &mut StdRng, len: usize) -> ArrayRef {
    fn draw<T: Copy>(rng: &mut StdRng, len: usize, values: &[T]) -> Vec<Option<T>> {
        let nulls = *[0.0, 0.3].choose(rng).unwrap();
        (0..len + 1).map(|_| (!rng.random_bool(nulls)).then(|| *values.choose(rng).unwrap())).collect()
    }
    let floats = [f64::NEG_INFINITY, -1.5, -0.0, 0.0, 1e-30, 2.0, f64::INFINITY, f64::NAN];
    let bytes: [&[u8]; 7] = [b"", b"\0", b"\0\0", b"\0\x01", b"\x01", b"\xff", b"\xff\xff"];
    let column: ArrayRef = match rng.random_range(0..13) {
        0 => Arc::new(BooleanArray::from(draw(rng, len, &[false, true]))),
        1 => Arc::new(Int16Array::from(draw(rng, len, &[i16::MIN, -1, 0, 1, i16::MAX]))),
        2 => Arc::new(Int32Array::from(draw(rng, len, &[i32::MIN, -1, 0, 256, i32::MAX]))),
        3 => Arc::new(Int64Array::from(draw(rng, len, &[i64::MIN, -1, 0, 1, i64::MAX]))),
        4 => Arc::new(TimestampMicrosecondArray::from(draw(rng, len, &[5, 6, 7]))),
        5 => Arc::new(Decimal128Array::from(draw(rng, len, &[i128::MIN, -(1 << 64), -1, 0, 1 << 63, 1 << 64]))),
        6 => Arc::new(Float32Array::from(draw(rng, len, &floats.map(|float| float as f32)))),
        7 => Arc::new(Float64Array::from(draw(rng, len, &floats))),
        8 => Arc::new(StringArray::from(draw(rng, len, &["", "a", "a long string", "a long string too", "é"]))),
        9 => Arc::new(BinaryArray::from(draw(rng, len, &bytes))),
        10 => Arc::new(Int64Array::from(draw(rng, len, &Vec::from_iter((0..500).map(|value| value * 9_973))))),
        11 => {
            let (prefix, longest) = (*["", "customer/"].choose(rng).unwrap(), *[3, 20, 40].choose(rng).unwrap());
            let mut string = |_| {
                let letters = (0..rng.random_range(0..=longest)).map(|_| *['\0', '0', '7', 'é'].choose(rng).unwrap());
                prefix.chars().chain(letters).collect::<String>()
            };
            let strings = Vec::from_iter((0..500).map(&mut string));
            Arc::new(StringArray::from(draw(rng, len, &Vec::from_iter(strings.iter().map(String::as_str)))))
        }
        _ => Arc::new(LargeBinaryArray::from(draw(rng, len, &bytes))),
    };
    column.slice(1, len)
}

#[test]
fn comparing_sorting_packing_and_keys_all_agree_with_arrow_for_every_type_direction_and_null() {
    for seed in 0..500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        // Few words are sorted by comparing, and many by radix.
        let len = *[1, 60, 3_000].choose(rng).unwrap();
        let columns: Vec<_> = (0..3).map(|_| random_column(rng, len)).collect();
        let order: Vec<_> =
            (0..3).map(|column| SortKey { column, descending: rng.random(), nulls_first: rng.random() }).collect();
        let partitions: Vec<u16> = (0..len).map(|_| *[1, 256].choose(rng).unwrap()).collect();

        let field = |by: &SortKey| {
            let options = SortOptions::new(by.descending, by.nulls_first);
            SortField::new_with_options(columns[by.column].data_type().clone(), options)
        };
        let reference = RowConverter::new(order.iter().map(field).collect()).unwrap();
        let reference = reference.convert_columns(&columns).unwrap();
        let place = |row: usize| (partitions[row], reference.row(row));

        let rows = Rows::new(&partitions, &columns, &order);
        let keys: Vec<_> = (0..len).map(|row| rows.key(row)).collect();
        let block = Block::pack(&Sorted::trusted(
            vec![0; len],
            Changes { columns: columns.clone(), weights: vec![1; len].into() },
        ));
        let layout = Layout::new(columns.iter().map(|column| column.data_type().clone()).collect(), &[], &order);
        assert_eq!(Block::merge(&layout, std::slice::from_ref(&block)).changes().columns, columns, "seed {seed}");
        let whole = Sorted::new(&layout, &Changes { columns: columns.clone(), weights: vec![-3; len].into() }, 7);
        let parts = Loose::split(&whole, [whole.len() / 2..whole.len(), 0..whole.len() / 2].into_iter());
        assert_eq!(Loose::merge(&layout, &parts), whole, "seed {seed}");
        let packed = block.columns(&order);
        for (a, b) in (0..len.min(60)).flat_map(|a| (0..len.min(60)).map(move |b| (a, b))) {
            assert_eq!(packed.key(partitions[a], a), keys[a], "seed {seed}");
            assert_eq!(packed.compare(a, &packed, b), reference.row(a).cmp(&reference.row(b)), "seed {seed}");
            assert_eq!(rows.compare(a, &rows, b), place(a).cmp(&place(b)), "seed {seed}");
            assert_eq!(keys[a].cmp(&keys[b]), place(a).cmp(&place(b)), "seed {seed}");
        }

        let mut expected: Vec<u32> = (0..len as u32).collect();
        expected.sort_by_key(|&row| place(row as usize));
        let expected: Vec<_> = expected.chunk_by(|&a, &b| place(a as usize) == place(b as usize)).collect();
        let (key, rest) = order.split_at(rng.random_range(0..=3));
        assert_eq!(sort(&partitions, &columns, key, rest).groups().collect::<Vec<_>>(), expected, "seed {seed}");
    }
}

#[test]
fn repeated_strings_are_sorted_and_found_however_many_begin_alike() {
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (alike, len) = (*[0.0, 0.02, 0.9].choose(rng).unwrap(), *[9, 16, 17, 40].choose(rng).unwrap());
        let mut strings = vec![vec![0u8; len]];
        for _ in 0..600 {
            let mut string = strings[strings.len() - 1].clone();
            string.resize(len + rng.random_range(0..20) / 19, 0);
            let kept = if rng.random_bool(alike) { rng.random_range(8..=len) } else { 0 };
            rng.fill(&mut string[kept..]);
            strings.push(string);
        }
        let values = Vec::from_iter((0..3_000).map(|_| strings.choose(rng).unwrap()));
        let columns: Vec<ArrayRef> = vec![Arc::new(BinaryArray::from_iter_values(&values))];
        let by = SortKey { column: 0, descending: rng.random(), nulls_first: false };
        let mut rows = Vec::from_iter(0..3_000u32);
        rows.sort_by_key(|&row| values[row as usize]);
        let mut groups = Vec::from_iter(rows.chunk_by(|&a, &b| values[a as usize] == values[b as usize]));
        let sizes = Vec::from_iter(groups.iter().map(|group| group.len()));
        if by.descending {
            groups.reverse();
        }
        assert!(sort(&[0u16; 3_000], &columns, &[by], &[]).groups().eq(groups), "seed {seed}");

        let columns = vec![columns[0].clone(), Arc::new(Int32Array::from_iter_values(0..3_000))];
        let layout = Layout::new(columns.iter().map(|column| column.data_type().clone()).collect(), &[0], &[]);
        let stored = Sorted::new(&layout, &Changes { columns, weights: vec![1; 3_000].into() }, 1);
        let (keys, block) = (stored.keys(&layout).slice(0..50), Block::pack(&stored));
        let probes = Probes::new(&keys);
        let found = probes.search(&layout, &block, probes.stretches(&block, 0..50, |_| false));
        assert_eq!(Vec::from_iter(found.iter().map(|(_, rows)| rows.len())), sizes[..50], "seed {seed}");
    }
}

#[test]
fn short_bounds_enclose_long_keys() {
    let columns: [ArrayRef; 1] = [Arc::new(BinaryArray::from_vec(vec![&[0xff; 100]]))];
    let key = Rows::new(&[7], &columns, &[SortKey::ascending(0)]).key(0);
    assert!([2, 5, 64].iter().all(|&len| (key.lower_bound(len)..key.upper_bound(len)).contains(&key)));
}

#[test]
fn a_key_describes_its_values() {
    let columns: [ArrayRef; 4] = [
        Arc::new(Int32Array::from(vec![-17])),
        Arc::new(StringArray::from(vec!["abc"])),
        Arc::new(Int64Array::from(vec![None])),
        Arc::new(Float64Array::from(vec![-2.5])),
    ];
    let key = Rows::new(&[7], &columns, &[0, 1, 2, 3].map(SortKey::ascending)).key(0);
    assert_eq!(key.describe(columns.iter().map(|column| column.data_type())), "(-17, abc, NULL, -2.5)");
}

#[test]
fn searches_and_the_combiner_agree_with_the_sort_for_every_type() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let len = *[2, 60, 3_000].choose(rng).unwrap();
        let columns: Vec<_> = (0..3).map(|_| random_column(rng, len)).collect();
        let (types, all) = (columns.iter().map(|column| column.data_type().clone()), [0, 1, 2]);
        let layout = Layout::new(types.collect(), &all[..rng.random_range(1..=3)], &[]);
        let changes = Changes { columns, weights: vec![1; len].into() };
        let partitions = *[1, 16].choose(rng).unwrap();
        let sorted = |rows| Sorted::new(&layout, &changes.slice(rows), partitions);

        let (stored, sought) = (sorted(0..len / 2), sorted(len / 3..rng.random_range(len / 2..=len)).keys(&layout));
        let (probes, block) = (Probes::new(&sought), Block::pack(&stored));
        let found = probes.search(&layout, &block, probes.stretches(&block, 0..sought.len(), |_| false));
        let (rows, keys) = (stored.rows_by_key(&layout), sought.rows(&layout.of_key()));
        let places: Vec<_> = (0..stored.len()).map(|row| rows.key(row)).collect();
        let expected = (0..sought.len()).filter_map(|key| {
            let range = keys.key(key)..keys.key(key).successor();
            let [start, end] = [&range.start, &range.end].map(|bound| places.partition_point(|place| place < bound));
            assert_eq!(rows.within(&range), start..end, "seed {seed}");
            (start < end).then_some((key as u32, start as u32..end as u32))
        });
        assert_eq!(found, expected.collect::<Vec<_>>(), "seed {seed}");

        let groups = Arc::new(Layout::new(layout.types().to_vec(), &all, &[]));
        let mut combiner = Combiner::new(&groups).unwrap();
        [0..1, 1..len / 2, len / 2..len].into_iter().for_each(|rows| combiner.add(&changes.slice(rows)));
        let expected = Sorted::new(&groups, &changes, 1);
        assert_eq!(combiner.rows(), expected.len(), "seed {seed}");
        assert_eq!(Sorted::new(&groups, &combiner.finish(), 1), expected, "seed {seed}");
    }
}

#[test]
fn a_block_is_searched_as_its_rows_are_for_bounds_inside_and_outside_it() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let columns: Vec<_> = (0..2).map(|_| random_column(rng, 60)).collect();
        let by = SortKey { column: 0, descending: rng.random(), nulls_first: rng.random() };
        let types = columns.iter().map(|column| column.data_type().clone()).collect();
        let layout = Layout::new(types, &[0][..rng.random_range(0..=1)], &[by]);
        let all = Sorted::new(&layout, &Changes { columns, weights: ones(60) }, 1);
        let start = rng.random_range(0..all.len());
        let some = all.slice(start..rng.random_range(start..all.len()) + 1);
        let (block, order) = (Block::pack(&some), (layout.order(), layout.key().len()));
        let places = Vec::from_iter((0..some.len()).map(|row| some.rows(&layout).key(row)));
        for key in (0..all.len()).map(|row| all.rows(&layout).key(row)) {
            let len = rng.random_range(3..20);
            for bound in [key.lower_bound(len), key.upper_bound(len), key.clone().successor(), key] {
                let expected = places.partition_point(|place| *place < bound);
                assert_eq!(block.first_from(order, 0, 0..some.len(), &bound), expected, "seed {seed}");
            }
        }
    }
}

#[test]
fn the_partitioner_agrees_with_one_sort_for_every_type_and_any_weights() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let columns: Vec<_> = (0..3).map(|_| random_column(rng, 3_000)).collect();
        let layout = Arc::new(Layout::new(columns.iter().map(|it| it.data_type().clone()).collect(), &[0], &[]));
        let (mut all, partitions) = (Changes { columns, weights: ones(3_000) }, *[1, 7, 256].choose(rng).unwrap());
        if rng.random() {
            all = Sorted::new(&layout, &all, partitions).changes().clone();
        }
        let batches = Vec::from_iter((0..all.len()).step_by(rng.random_range(1..1_500)).map(|start| {
            let batch = all.slice(start..all.len().min(start + rng.random_range(0..1_500)));
            if rng.random_bool(0.2) { batch.negated() } else { batch }
        }));
        let batches = &batches[..batches.len().min(12)];
        let (rows, bytes) = (*[50, 2_000].choose(rng).unwrap(), *[1_000, 1 << 20].choose(rng).unwrap());
        let mut partitioner = RadixPartitioner::new(layout.clone(), partitions, rows, bytes);
        let mut sorted = Vec::from_iter(batches.iter().flat_map(|batch| partitioner.add(batch)));
        sorted.extend(partitioner.finish());
        let expected = Sorted::new(&layout, &Changes::concat(batches), partitions);
        assert_eq!(Sorted::merge(&layout, &sorted), expected, "seed {seed}");
    }
}

#[test]
fn the_sort_and_the_combiner_add_up_as_a_map_does_however_few_the_groups() {
    use arrow::datatypes::DataType;
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sums = [DataType::Int64, DataType::Decimal128(38, 10)];
        let layout = Arc::new(Layout::new(vec![DataType::Int32], &[0], &[]).with_sums(sums));
        let (mut expected, mut batches) = (BTreeMap::<i32, (i64, i64, i128)>::new(), Vec::new());
        for groups in [1, 1, 3, 16, 17, 500].into_iter().take(rng.random_range(1..=6)) {
            let len = rng.random_range(1..1_000);
            let keys = Vec::from_iter((0..len).map(|_| rng.random_range(0..groups)));
            let weights = if rng.random() { ones(len) } else { (0..len).map(|_| rng.random_range(1..4)).collect() };
            let counts = if rng.random() { weights.clone() } else { (0..len).map(|_| rng.random()).collect() };
            let amounts = Vec::from_iter((0..len).map(|_| rng.random::<i128>()));
            for row in 0..len {
                let (weight, count, amount) = expected.entry(keys[row]).or_default();
                *weight += weights[row];
                (*count, *amount) = (count.wrapping_add(counts[row]), amount.wrapping_add(amounts[row]));
            }
            let (keys, counts) = (Int32Array::from(keys), Int64Array::new(counts, None));
            let columns: Vec<ArrayRef> =
                vec![Arc::new(keys), Arc::new(counts), Arc::new(Decimal128Array::from(amounts))];
            batches.push(Changes { columns, weights });
        }
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int32Array::from_iter_values(expected.keys().copied())),
            Arc::new(Int64Array::from_iter_values(expected.values().map(|it| it.1))),
            Arc::new(Decimal128Array::from_iter_values(expected.values().map(|it| it.2))),
        ];
        let expected = Changes { columns, weights: expected.values().map(|it| it.0).collect() };
        let mut combiner = Combiner::new(&layout).unwrap();
        batches.iter().for_each(|batch| combiner.add(batch));
        for rows in [combiner.finish(), Changes::concat(&batches)] {
            assert_eq!(*Sorted::new(&layout, &rows, 1).changes(), expected, "seed {seed}");
        }
    }
}

#[test]
fn strings_that_differ_in_any_one_byte_or_in_length_are_not_the_same() {
    for len in 0..70 {
        let string = vec![7; len];
        assert!(are_same_bytes(&string, &string.clone()) && !are_same_bytes(&string, &vec![7; len + 1]));
        let changed = |at| [&string[..at], &[8], &string[at + 1..]].concat();
        assert!((0..len).all(|at| !are_same_bytes(&string, &changed(at))), "{len}");
    }
}
