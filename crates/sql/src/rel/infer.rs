//! Tests that follow from others. They add nothing to the answer, but can be evaluated earlier.

use std::collections::BTreeSet;

use super::keys::{classes, take};
use crate::scalar::{Comparison, Function, Id, Node, Scalar, Var};
use crate::value::Type;

/// What `(a AND b) OR (a AND c)` implies outright: `a`, which may be a join's key.
pub(super) fn common_to_choices(test: &Scalar) -> Vec<Scalar> {
    let Node::Call(Function::Or, choices) = &test.node else { return Vec::new() };
    let mut choices = choices.iter().map(|choice| choice.clone().conjuncts());
    let first = choices.next().unwrap_or_default().into_iter().filter(|test| !test.can_fail()).collect();
    choices.fold(first, |common: Vec<_>, choice| common.into_iter().filter(|test| choice.contains(test)).collect())
}

/// What `(a AND b) OR (c AND d)` implies about just these columns: `a OR c`, say.
pub(super) fn implied_for(test: &Scalar, ids: &BTreeSet<Id>) -> Option<Scalar> {
    let Node::Call(Function::Or, choices) = &test.node else { return None };
    let choices = choices.iter().map(|choice| {
        let own = take(&mut choice.clone().conjuncts(), ids);
        Scalar::all(own.into_iter().filter(|test| !test.can_fail()).collect())
    });
    Some(Scalar::test(Function::Or, choices.collect::<Option<_>>()?))
}

/// The tests of one column that hold of the columns which equal it: `a = b AND a < 5` implies `b < 5`. Only tests that
/// can't fail are carried over, as the other column has values that the first lacks.
pub(super) fn across_equalities(tests: &[Scalar]) -> Vec<Scalar> {
    let is_of_columns = |test: &&Scalar| {
        matches!(test.node, Node::Call(Function::Compare(Comparison::Equal), _))
            && test.arguments().iter().all(|side| side.as_var().is_some())
    };
    let (classes, mut inferred) = (classes(tests.iter().filter(is_of_columns).cloned().collect()), Vec::new());
    for test in tests.iter().filter(|test| !test.can_fail() && !test.is_volatile() && test.columns().len() == 1) {
        let is_tested = |member: &Scalar| member.as_var().is_some_and(|var| reads_only_as(test, var));
        for other in classes.iter().find(|class| class.iter().any(is_tested)).into_iter().flatten() {
            let mut carried = test.clone();
            // The other column's values need not fit a length that the first has.
            let ty = |own: Type| if let Type::Varchar(_) = own { own.unbounded() } else { own };
            carried.replace(&|part| part.as_var().map(|_| Scalar { ty: ty(part.ty), node: other.node.clone() }));
            if !tests.contains(&carried) && !inferred.contains(&carried) {
                inferred.push(carried);
            }
        }
    }
    inferred
}

/// Whether `value` reads no column but `var`, and that as a value of its type. A cast may leave a column a column, and what
/// holds of an array whose text equals a name says nothing of that name.
fn reads_only_as(value: &Scalar, var: Var) -> bool {
    let is_string = |ty| matches!(ty, Type::Text | Type::Varchar(_));
    match value.as_var() {
        Some(own) => own.id == var.id && (own.ty == var.ty || is_string(own.ty) && is_string(var.ty)),
        None => value.arguments().iter().all(|argument| reads_only_as(argument, var)),
    }
}

/// Whether `test` is never true of a row that has NULL in all these columns, as one that a left join has padded does.
pub fn rejects_nulls(test: &Scalar, ids: &BTreeSet<Id>) -> bool {
    match &test.node {
        Node::Call(Function::And, parts) => parts.iter().any(|part| rejects_nulls(part, ids)),
        Node::Call(Function::Or, choices) => choices.iter().all(|choice| rejects_nulls(choice, ids)),
        Node::Call(Function::Not, operand) if matches!(operand[0].node, Node::Call(Function::IsNull, _)) => {
            is_null_with(&operand[0].arguments()[0], ids)
        }
        _ => is_null_with(test, ids),
    }
}

/// Whether `value` is NULL whenever all these columns are.
fn is_null_with(value: &Scalar, ids: &BTreeSet<Id>) -> bool {
    match &value.node {
        Node::Column(id) => ids.contains(id),
        Node::Literal(_) | Node::Call(Function::Compare(Comparison::Same), _) => false,
        Node::Call(
            Function::Compare(_)
            | Function::In
            | Function::Not
            | Function::Cast
            | Function::Key
            | Function::Arithmetic(_),
            operands,
        ) => operands.iter().any(|operand| is_null_with(operand, ids)),
        Node::Call(..) => false,
    }
}
