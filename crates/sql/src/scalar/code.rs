//! Scalars in the engine's terms: opaque code over the columns of a batch, by position.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use seamline_core::expr::{self, Compiler, Expr, Pin, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::{Changes, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Calendar, Comparison, Function, Id, Node, Scalar, Var};
use crate::value::{Lists, Type};

const FLOORS: [Comparison; 2] = [Comparison::Greater, Comparison::AtLeast];
const CEILINGS: [Comparison; 2] = [Comparison::Less, Comparison::AtMost];

/// Compiles the expressions in views, reads and DML statements.
#[derive(Clone, Copy, Debug, Default)]
pub struct SqlCompiler;

impl Compiler for SqlCompiler {
    fn compile(&self, code: &[u8]) -> Result<Arc<dyn expr::Function>> {
        Ok(Arc::new(Code::decode(code).ok_or_else(|| SqlState::INTERNAL.error("unreadable expression"))?))
    }

    fn parts(&self, expr: &Expr) -> Vec<String> {
        decode(expr).iter().flat_map(Scalar::parts).collect()
    }

    /// A sum of `int`s is cast to `bigint`.
    fn fails_only_beyond_64_bits(&self, expr: &Expr, is_sum: &dyn Fn(usize) -> bool) -> bool {
        let Some(mut scalar) = decode(expr) else { return false };
        scalar.replace(&|part| {
            let Node::Call(Function::Cast, from) = &part.node else { return None };
            let sum = from[0].as_var().filter(|var| var.ty.digits().is_some() && part.ty == Type::BigInt)?;
            is_sum(expr.columns()[sum.id as usize]).then(|| Scalar::null(part.ty))
        });
        !scalar.can_fail()
    }

    fn conjuncts(&self, test: &Expr) -> Vec<Expr> {
        let Some(scalar) = decode(test) else { return vec![test.clone()] };
        let row = Vec::from_iter((0..test.columns().len() as Id).map(|id| Var { id, ty: Type::Boolean }));
        scalar.conjuncts().iter().map(|part| part.encode(&row).moved(|place| test.columns()[place])).collect()
    }

    /// An equality, or a bound on the same side of a column as `other`, implies that if its own value passes it.
    fn implies(&self, test: &Expr, other: &Expr) -> bool {
        let by_bounds = |[strict, loose]: [Comparison; 2]| {
            let (test, other) = (decode(test)?, decode(other)?);
            let (_, bound) = test.bound_by(&[strict, loose, Comparison::Equal])?;
            other.bound_by(&[strict, loose]).map(drop).or((test.as_bound()?.1 == Comparison::Equal).then_some(()))?;
            let passes = other.evaluate(&[bound], 1).ok()?;
            Some(passes.as_boolean().true_count() == 1)
        };
        test == other || [FLOORS, CEILINGS].into_iter().any(|side| by_bounds(side) == Some(true))
    }

    /// `date_trunc` to a unit absorbs that to a finer one.
    fn absorbs(&self, outer: &Expr, inner: &Expr) -> bool {
        const UNITS: [&str; 8] = ["second", "minute", "hour", "day", "week", "month", "quarter", "year"];
        let unit = |call: &Expr| match decode(call)?.node {
            Node::Call(Function::Calendar(Calendar::Truncate), arguments) => match &arguments[..] {
                [unit, value] if matches!(value.as_var()?.ty, Type::Timestamp | Type::TimestampTz) => {
                    UNITS.iter().position(|name| unit.as_literal() == Some(Some(name)))
                }
                _ => None,
            },
            _ => None,
        };
        // A month does not consist of whole weeks.
        unit(outer).zip(unit(inner)).is_some_and(|(outer, inner)| inner <= outer && UNITS[inner] != "week")
    }
}

/// The scalar of a call, over its arguments.
fn decode(call: &Expr) -> Option<Scalar> {
    let Expr::Call { code, .. } = call else { return None };
    Code::decode(code).map(|code| code.scalar)
}

struct Code {
    scalar: Scalar,
    /// Whether its value, an array, is wanted as Arrow's list.
    as_list: bool,
}

/// One node of a scalar, as it is stored: in JSON, so that functions and types go by their names and not by their places in
/// an enum; and in postfix order, so that no depth is too much for the decoder.
#[derive(Serialize, Deserialize)]
enum Instruction {
    Column(Id),
    Literal(Option<String>),
    /// With the number of its arguments.
    Call(Function, usize),
}

impl Code {
    fn encode(self) -> Vec<u8> {
        let (mut pending, mut program) = (vec![self.scalar], Vec::new());
        while let Some(Scalar { ty, node }) = pending.pop() {
            let instruction = match node {
                Node::Column(id) => Instruction::Column(id),
                Node::Literal(text) => Instruction::Literal(text),
                Node::Call(function, arguments) => {
                    let count = arguments.len();
                    pending.extend(arguments);
                    Instruction::Call(function, count)
                }
            };
            program.push((instruction, ty));
        }
        program.reverse();
        serde_json::to_vec(&(program, self.as_list)).expect("plain data")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let ((program, as_list), mut stack): ((Vec<_>, _), _) = (serde_json::from_slice(bytes).ok()?, Vec::new());
        for (instruction, ty) in program {
            let node = match instruction {
                Instruction::Column(id) => Node::Column(id),
                Instruction::Literal(text) => Node::Literal(text),
                Instruction::Call(function, count) => {
                    Node::Call(function, stack.split_off(stack.len().checked_sub(count)?))
                }
            };
            stack.push(Scalar { ty, node });
        }
        Some(Self { scalar: stack.pop()?, as_list })
    }
}

impl expr::Function for Code {
    fn call(&self, arguments: &RecordBatch) -> Result<ArrayRef> {
        let values = self.scalar.evaluate(arguments.columns(), arguments.num_rows())?;
        Ok(match self.as_list {
            true if self.scalar.as_literal().is_some() && values.len() > 1 => {
                Lists::new(self.scalar.ty, &values.slice(0, 1))?.repeat(values.len())?.into_arrow()
            }
            true => Lists::new(self.scalar.ty, &values)?.into_arrow(),
            false => values,
        })
    }

    fn call_encoded(&self, arguments: Changes) -> Result<ArrayRef> {
        self.call(&arguments.to_batch())
    }

    fn is_volatile(&self) -> bool {
        self.scalar.is_volatile()
    }

    fn bounds(&self, argument: usize) -> [Option<ArrayRef>; 2] {
        let tests = self.scalar.clone().conjuncts();
        [FLOORS, CEILINGS].map(|[strict, loose]| {
            let mut bounds = tests.iter().filter_map(|test| test.bound_by(&[strict, loose, Comparison::Equal]));
            bounds.find(|(var, _)| var.id == argument as Id).map(|(_, value)| value)
        })
    }
}

fn position(id: Id, row: &[Var]) -> usize {
    row.iter().position(|var| var.id == id).expect("a column in scope")
}

impl Scalar {
    /// The columns that it reads, and itself with each numbered by its place among them.
    pub fn close(&self) -> (Vec<Id>, Self) {
        let ids: Vec<Id> = self.columns().into_iter().collect();
        let mut closed = self.clone();
        closed.replace(&|part| Some(Var { id: ids.binary_search(&part.as_var()?.id).ok()? as Id, ty: part.ty }.into()));
        (ids, closed)
    }

    /// As an expression over rows with these columns.
    pub fn encode(&self, row: &[Var]) -> Expr {
        match self.node {
            Node::Column(id) => Expr::Column(position(id, row)),
            _ => self.encode_call(row, false),
        }
    }

    /// The reverse of that, for a call. Its columns' ids are their places in the row.
    pub fn of_call(call: &Expr) -> Option<Self> {
        let mut scalar = decode(call)?;
        scalar.replace(&|part| Some(Var { id: call.columns()[part.as_var()?.id as usize] as Id, ty: part.ty }.into()));
        Some(scalar)
    }

    /// Like [`Self::encode`], for an array whose elements the engine is to see.
    pub fn encode_list(&self, row: &[Var]) -> Expr {
        self.encode_call(row, true)
    }

    fn encode_call(&self, row: &[Var], as_list: bool) -> Expr {
        let (ids, scalar) = self.close();
        Expr::Call {
            code: Code { scalar, as_list }.encode().into(),
            arguments: ids.into_iter().map(|id| position(id, row)).collect(),
            returns: if as_list { self.ty.list_type() } else { self.ty.data_type() },
            // So the engine moves no value that may outgrow the memory to rows that a join drops.
            can_fail: self.can_fail() || self.may_grow(),
        }
    }

    /// The rows that pass all `tests`, of a relation with these columns.
    pub fn selection(tests: Vec<Self>, row: &[Var]) -> Result<Selection> {
        let mut pins: Vec<Pin> = Vec::new();
        let of_columns = Vec::from_iter(tests.iter().cloned().map(Self::without_integer_casts));
        for (var, values) in of_columns.iter().filter_map(Self::as_pin) {
            let column = position(var.id, row);
            if pins.iter().all(|pin| pin.column != column) {
                let values: BTreeSet<_> = values.into_iter().map(Some).collect();
                let count = values.len();
                // A value of a wider type may be beyond the column's.
                let Ok(values) = var.ty.parse(values) else { continue };
                pins.push(Pin { column, values: batch_of(vec![values], count) });
            }
        }
        let [floors, ceilings] = [FLOORS, CEILINGS].map(|comparisons| {
            let pin = |(var, value): (Var, _)| {
                Some(Pin { column: row.iter().position(|own| own.id == var.id)?, values: batch_of(vec![value], 1) })
            };
            of_columns.iter().filter_map(|test| pin(test.bound_by(&comparisons)?)).collect()
        });
        Ok(Selection {
            filter: Self::all(tests).map(|filter| filter.encode(row)),
            pins,
            pins_are_keys: false,
            floors,
            ceilings,
        })
    }

    /// A test with each column in place of its cast to a wider integer. It is only fit to be searched for pins and bounds.
    fn without_integer_casts(mut self) -> Self {
        self.replace(&|part| part.as_widened().map(Self::from));
        self
    }

    /// A column that is stored in the order of its values, and the one that this compares it with in one of these ways.
    fn bound_by(&self, comparisons: &[Comparison]) -> Option<(Var, ArrayRef)> {
        let (var, _, value) = self.as_bound().filter(|(_, comparison, _)| comparisons.contains(comparison))?;
        // A value may be rounded here, but only to a neighbour, and the bound includes it.
        Some((var, var.ty.parse([Some(value)]).ok().filter(|_| var.is_stored_in_order())?))
    }

    /// A column, and the only values that it can have if this is true.
    fn as_pin(&self) -> Option<(Var, Vec<&str>)> {
        match &self.node {
            Node::Call(Function::In, arguments) => {
                Some((arguments[0].as_var()?, arguments[1..].iter().filter_map(|value| value.as_literal()?).collect()))
            }
            Node::Call(Function::Or, choices) => {
                let pins: Vec<_> = choices.iter().map(Self::as_pin).collect::<Option<_>>()?;
                let var = pins.first()?.0;
                pins.iter().all(|pin| pin.0 == var).then(|| (var, pins.into_iter().flat_map(|pin| pin.1).collect()))
            }
            _ => match self.as_bound()? {
                (var, Comparison::Equal | Comparison::Same, value) => Some((var, vec![value])),
                _ => None,
            },
        }
    }
}
