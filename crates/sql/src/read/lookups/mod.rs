//! Small reads: queries whose every relation is reached through a key or an index, from constants or from the rows that it is joined to.
//!
//! Such a query needs no statistics, no DataFusion and no other thread. Each operator holds its few rows whole, and a join is an index nested loop.
//! Whether the rows are few shows only as it runs. If they aren't, or if anything fails, it gives up, and the query runs as any other does.
//! So all errors come from there.

mod plan;
mod run;

use std::sync::Arc;

use arrow::array::RecordBatch;
use seamline_core::RelationId;
use seamline_core::catalog::Relation;
use seamline_core::cluster::Top;

use super::Field;
use crate::scalar::{Scalar, Var};

/// A query as lookups. It holds for one catalog, and if it is generic, for any values of its parameters.
pub struct LookupPlan {
    root: Operator,
    fields: Vec<Field>,
}

/// Its columns are those of the relational operator that it stands for, and its expressions read its input's by their places.
///
/// It may be *given* some columns of values, by a join above it. It may then leave out the rows that have other values.
enum Operator {
    Get(Get),
    /// The work table of a recursion.
    Rows(RecordBatch),
    Filter(Box<Operator>, Scalar),
    Project(Box<Operator>, Vec<Scalar>),
    /// The rows of the top, without so many of the first.
    Sort(Box<Operator>, Top, usize),
    Join(Box<Join>),
}

/// One lookup.
struct Get {
    id: RelationId,
    relation: Arc<Relation>,
    /// Its columns, each with its index in the relation.
    scanned: Vec<(Var, usize)>,
    /// Places among those, each with what it must equal: an expression whose columns are the parameters.
    equal: Vec<(usize, Scalar)>,
    /// More places, each with the index of the column that it is given.
    given: Vec<(usize, usize)>,
    /// The other tests, which the rows' owners run.
    tests: Vec<Scalar>,
    top: Option<Top>,
}

struct Join {
    outer: Operator,
    /// It is given the keys of the outer rows.
    inner: Operator,
    /// The places of the outer and the inner columns that must be equal.
    keys: Vec<(usize, usize)>,
    test: Option<Scalar>,
    /// Whether the inner columns come first.
    is_swapped: bool,
    /// Whether an outer row without a match is kept.
    is_left: bool,
}
