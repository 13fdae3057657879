//! Feeding a page of stored rows to a flow's sinks, a [`Vector`] at a time.
//!
//! A filter that all sinks begin with is also applied ahead of them. Its bounds rule out whole blocks, as zone maps do, and the
//! other columns are unpacked only for the rows that pass its most selective conjuncts (late materialization). The sinks still apply it, so this is only
//! ever a shortcut; and it can't fail, so no error is missed.

use std::collections::BTreeSet;

use arrow::buffer::BooleanBuffer;
use seamline_core::Result;
use seamline_store::{Page, Vector};

use crate::output::{Output, ProbeInputs};
use crate::scalar::Scalar;

/// Unpacking rows one by one pays only if under one in this many passes.
const SELECTIVE: usize = 8;
/// Once under one row in this many passes, testing another column of all rows costs more than it can save.
const SELECTIVE_ENOUGH: usize = 16;

/// Emits `columns` of a page's rows, `max_rows` at a time.
pub(super) async fn emit_page(
    page: &Page,
    columns: &[usize],
    max_rows: usize,
    probed: &ProbeInputs,
    output: &mut Output<'_>,
) -> Result<()> {
    let (filters, compiler) = (output.common_filters(), &*output.host.compiler);
    let bounds =
        filters.iter().flat_map(|it| it.expr().columns().iter().map(|&column| (column, it.bounds(compiler, column))));
    let bounds = Vec::from_iter(bounds.filter(|(_, ends)| ends.iter().any(Option::is_some)));
    if let Some(vectors) = page.shared_vectors(max_rows, &bounds, columns) {
        for vector in vectors {
            output.emit_probing(&vector, probed).await?;
        }
        return Ok(());
    }
    let vectors = page.vectors(max_rows, &bounds);
    let mut early = vectors.first().map(|first| early_tests(&filters, first, columns, output)).unwrap_or_default();
    for mut vector in vectors {
        match early.iter().map(|tests| passing(tests, &vector, output)).reduce(|a, b| &a & &b) {
            Some(passes) if is_sparse(&passes, SELECTIVE) => vector = vector.filter(&passes),
            // The rest of the page is likely to be the same.
            _ => early.clear(),
        }
        output.emit_probing(&vector.changes(columns), probed).await?;
    }
    Ok(())
}

/// The `filters` that are worth applying before all `columns` are unpacked, by a `sample`. Those of the same columns go together.
fn early_tests<'a>(
    filters: &'a [Scalar],
    sample: &Vector,
    columns: &[usize],
    output: &mut Output,
) -> Vec<&'a [Scalar]> {
    let alike = filters.chunk_by(|a, b| a.expr().columns() == b.expr().columns());
    let alike = alike.filter(|tests| tests[0].expr().columns().len() < columns.len());
    let mut tried = Vec::from_iter(alike.map(|tests| (tests, passing(tests, sample, output))));
    tried.sort_by_cached_key(|(_, passes)| passes.count_set_bits());
    let (mut chosen, mut tested, mut all) = (Vec::new(), BTreeSet::<usize>::new(), None::<BooleanBuffer>);
    for (tests, passes) in tried {
        tested.extend(tests[0].expr().columns());
        if tested.len() >= columns.len() || all.as_ref().is_some_and(|all| is_sparse(all, SELECTIVE_ENOUGH)) {
            break;
        }
        chosen.push(tests);
        all = Some(all.map_or(passes.clone(), |all| &all & &passes));
    }
    if all.is_some_and(|all| is_sparse(&all, SELECTIVE)) { chosen } else { Vec::new() }
}

/// The rows that pass some `tests`, which all read the same columns.
fn passing(tests: &[Scalar], vector: &Vector, output: &mut Output) -> BooleanBuffer {
    let rows = vector.changes(tests[0].expr().columns());
    tests.iter().map(|test| output.test(test, &rows).into_parts().0).reduce(|a, b| &a & &b).expect("a test")
}

/// Whether under one row in so many `passes`.
fn is_sparse(passes: &BooleanBuffer, one_in: usize) -> bool {
    passes.count_set_bits() * one_in < passes.len()
}
