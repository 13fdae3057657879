//! Feeding a page of stored rows to a flow's sinks, a [`Vector`](seamline_store::Vector) at a time.
//!
//! A filter that all sinks begin with is also applied ahead of them. Its bounds rule out whole blocks, as zone maps do, and the
//! other columns are unpacked only for the rows that pass (late materialization). The sinks still apply it, so this is only
//! ever a shortcut; and it can't fail, so no error is missed.

use seamline_core::Result;
use seamline_store::Page;

use crate::output::{Output, ProbeInputs};

/// Unpacking rows one by one pays only if under one in this many passes.
const SELECTIVE: usize = 8;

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
    let bounds = Vec::from_iter(bounds);
    if let Some(vectors) = page.shared_vectors(max_rows, &bounds, columns) {
        for vector in vectors {
            output.emit_probing(&vector, probed).await?;
        }
        return Ok(());
    }
    let vectors = page.vectors(max_rows, &bounds);
    let mut filter = filters.first().filter(|filter| filter.expr().columns().len() < columns.len());
    for mut vector in vectors {
        if let Some(test) = filter {
            let passes = output.test(test, &vector.changes(test.expr().columns()));
            match passes.true_count() * SELECTIVE < passes.len() {
                true => vector = vector.filter(passes.values()),
                // The rest of the page is likely to be the same.
                false => filter = None,
            }
        }
        output.emit_probing(&vector.changes(columns), probed).await?;
    }
    Ok(())
}
