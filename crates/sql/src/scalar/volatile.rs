//! `random()` and `gen_random_uuid()`: each call in the text has one value for a row.
//!
//! The binder copies operands freely: `CASE x WHEN ...` compares `x` in each branch, and `avg(x)` is `sum(x) / count(x)`.
//! So a volatile call carries an id, which its copies share and no other call has. Whoever evaluates several copies
//! for one row first computes the call as a column with that id. [`Scalar::evaluate`] does so within one expression, and
//! `rel::volatile` across the expressions of a query.

use arrow::array::ArrayRef;
use seamline_core::Result;

use super::{Function, Ids, Node, Scalar, Var};
use crate::value::Type;
use crate::value::rows::Output;

impl Scalar {
    /// A new call of `random()` if `ty` is `Double`, or of `gen_random_uuid()` if it is `Uuid`.
    pub fn random(ids: &mut Ids, ty: Type) -> Self {
        Self { ty, node: Node::Call(Function::Random(ids.var(ty).id), Vec::new()) }
    }

    /// The column that stands for this, if it is a volatile call.
    pub fn as_volatile_call(&self) -> Option<Var> {
        match self.node {
            Node::Call(Function::Random(id), _) => Some(Var { id, ty: self.ty }),
            _ => None,
        }
    }

    /// Whether it may differ from one evaluation to the next.
    pub fn is_volatile(&self) -> bool {
        self.as_volatile_call().is_some() || self.arguments().iter().any(Self::is_volatile)
    }

    /// Adds to `calls` the volatile calls in this that it lacks, each with its column.
    pub fn list_volatile_calls(&self, calls: &mut Vec<(Var, Self)>) {
        match self.as_volatile_call() {
            Some(var) if calls.iter().all(|call| call.0 != var) => calls.push((var, self.clone())),
            _ => self.arguments().iter().for_each(|argument| argument.list_volatile_calls(calls)),
        }
    }

    /// Equality that ignores the ids of volatile calls. `GROUP BY` and `ORDER BY` match the select list this way.
    pub fn is_written_like(&self, other: &Self) -> bool {
        self.ty == other.ty
            && match (&self.node, &other.node) {
                (Node::Call(Function::Random(_), _), Node::Call(Function::Random(_), _)) => true,
                (Node::Call(f, own), Node::Call(g, others)) => {
                    f == g && own.len() == others.len() && own.iter().zip(others).all(|(a, b)| a.is_written_like(b))
                }
                (own, other) => own == other,
            }
    }

    /// An equivalent expression with no volatile call, and its input: `columns`, then the values of each such call.
    pub(super) fn with_random_columns(&self, columns: &[ArrayRef], rows: usize) -> Result<(Self, Vec<ArrayRef>)> {
        let (mut calls, mut stable, mut input) = (Vec::new(), self.clone(), columns.to_vec());
        self.list_volatile_calls(&mut calls);
        for (var, _) in &calls {
            input.push(random_values(var.ty, rows)?);
        }
        stable.replace(&|part| {
            let index = calls.iter().position(|call| Some(call.0) == part.as_volatile_call())?;
            Some(Var { id: (columns.len() + index) as u32, ty: part.ty }.into())
        });
        Ok((stable, input))
    }
}

fn random_values(ty: Type, rows: usize) -> Result<ArrayRef> {
    // Six bits mark a UUID as version 4, in which the others are random.
    let uuid = || rand::random::<u128>() & !(0xf << 76 | 3 << 62) | 4 << 76 | 2 << 62;
    match ty {
        Type::Uuid => Vec::collect(ty, (0..rows).map(|_| Ok(Some(uuid().to_be_bytes().to_vec())))),
        _ => f64::collect(ty, (0..rows).map(|_| Ok(Some(rand::random())))),
    }
}
