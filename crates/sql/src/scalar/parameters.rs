//! Expressions of a *generic* plan, which is made once for all values of its parameters.
//!
//! There a parameter is a call without arguments, whose value nothing can compute. So no choice of the binder or the planner depends on it.
//! Before such an expression is evaluated, its parameters become literals or columns.

use arrow::array::ArrayRef;

use super::{Comparison, Function, Id, Node, Scalar, Var};
use crate::value::Type;

impl Scalar {
    /// The parameter with this index.
    pub fn parameter(ty: Type, index: usize) -> Self {
        Self { ty, node: Node::Call(Function::Parameter(index as Id), Vec::new()) }
    }

    fn as_parameter(&self) -> Option<Id> {
        if let Node::Call(Function::Parameter(index), _) = self.node { Some(index) } else { None }
    }

    pub fn has_parameters(&self) -> bool {
        self.has_part(&|part| part.as_parameter().is_some())
    }

    /// The same with these values, each an array of one row, and with what follows from them computed.
    #[recursive::recursive]
    pub fn with_parameters(&self, values: &[ArrayRef]) -> Self {
        match &self.node {
            Node::Call(Function::Parameter(index), _) => Self::of_value(self.ty, &values[*index as usize]),
            Node::Call(function, arguments) if self.has_parameters() => {
                Self::call(*function, arguments.iter().map(|it| it.with_parameters(values)).collect(), self.ty)
            }
            _ => self.clone(),
        }
    }

    /// The same, where the parameters are the columns from `first` on.
    pub fn with_parameters_as_columns(mut self, first: usize) -> Self {
        self.replace(&|part| Some(Var { id: first as Id + part.as_parameter()?, ty: part.ty }.into()));
        self
    }

    /// As the equality of a column with a value that reads none. That may be a wider integer.
    pub fn as_equality(&self) -> Option<(Var, &Self)> {
        let Node::Call(Function::Compare(Comparison::Equal), sides) = &self.node else { return None };
        [0, 1].into_iter().find_map(|side| {
            let var = sides[side].as_var().or(sides[side].as_widened())?;
            sides[1 - side].columns().is_empty().then(|| (var, &sides[1 - side]))
        })
    }

    /// The column whose values this test lists, if it does.
    pub fn pinned_column(&self) -> Option<Var> {
        match &self.node {
            Node::Call(Function::In, arguments) => arguments[0].as_var().or(arguments[0].as_widened()),
            Node::Call(Function::Or, choices) => {
                let first = choices.first()?.pinned_column()?;
                choices[1..].iter().all(|choice| choice.pinned_column() == Some(first)).then_some(first)
            }
            _ => self.as_equality().map(|(var, _)| var),
        }
    }
}
