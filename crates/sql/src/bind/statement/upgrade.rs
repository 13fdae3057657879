//! A new plan for a materialized view that an earlier release may have planned wrongly.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use seamline_core::plan::Plan;
use seamline_core::{Catalog, RelationId, Result};

use crate::bind::{Binder, Context};
use crate::scalar::Scalar;
use crate::value::Type;

/// The plan that this release makes of a view's stored query. It has the view's stored columns, so that readers can stay.
pub fn bind_again(catalog: &Catalog, id: RelationId) -> Result<Arc<Plan>> {
    let view = catalog.get(id).expect("a view of the catalog");
    let sql = view.sql().expect("a view has a query");
    // A view's `now()` is that of its epoch, and no part of its plan.
    let context = Context::of_the_cluster(catalog, UNIX_EPOCH);
    let mut binder = Binder { in_view: true, ..Binder::new(&context, "", Vec::new(), false) };
    let table = binder.expand(id, view, sql)?;
    let stored = table.columns.iter().zip(&view.columns);
    let values = stored.map(|(output, column)| (String::new(), Scalar::from(output.var).cast(Type::of(column)).into()));
    let table = binder.table(table.rel, values.collect())?;
    Ok(binder.finish(table).rel.to_view(sql.clone(), None)?.plan)
}
