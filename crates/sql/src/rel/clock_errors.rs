//! Whether arithmetic on a view's clock can fail. If so, it needs a [guard](super::guard), like a subquery.
//!
//! No row has a part in it, so it can simply be tried. But a trial speaks for other times only if the sole risk is a result that is
//! out of range: `1 / extract(dow FROM now())` works on six days of seven.

use recursive::recursive;

use super::{Rel, Source};
use crate::scalar::{Arithmetic, Calendar, Function, Local, Math, Node, Scalar, Templates, Var};
use crate::value::Type;

/// Times that are not far off. Their fields are as small, and as large, as fields get.
const TRIALS: [&str; 2] = ["2034-01-01 00:00:00+00", "2032-12-31 23:59:59.999999+00"];

impl Rel {
    /// Whether it reads only the clock, and computes its columns at any time.
    pub(super) fn works_at_any_time(&self) -> bool {
        let works = |(_, value): &(Var, Scalar)| !value.columns().is_empty() || value.constant().is_ok();
        TRIALS.iter().all(|time| self.at(time).is_some_and(|columns| columns.iter().all(works)))
            && self.scalars().into_iter().all(can_only_overflow)
    }

    /// If it reads only the clock, its columns at this time.
    fn at(&self, time: &str) -> Option<Vec<(Var, Scalar)>> {
        match self {
            Self::Project(input, columns) => {
                let (known, mut columns) = (input.at(time)?, columns.clone());
                columns.iter_mut().for_each(|(_, value)| value.inline(&known));
                Some(columns)
            }
            Self::Scan(Source::Clock, columns) => {
                Some(columns.iter().map(|&(var, _)| (var, Scalar::literal(Type::Text, time).cast(var.ty))).collect())
            }
            _ => None,
        }
    }
}

/// Whether a value that works for some columns works for all, as long as it stays in range.
#[recursive]
fn can_only_overflow(value: &Scalar) -> bool {
    let Node::Call(function, arguments) = &value.node else { return true };
    let is_fixed = |value: &Scalar| value.columns().is_empty();
    let has_fixed_texts = || arguments.iter().all(|it| !it.ty.is_text() || is_fixed(it));
    let is_own = match function {
        Function::Arithmetic(Arithmetic::Divide | Arithmetic::Remainder)
        | Function::Calendar(Calendar::Divide)
        | Function::Math(Math::RoundedQuotient) => is_fixed(&arguments[1]),
        Function::Calendar(Calendar::Bin) => is_fixed(&arguments[0]),
        Function::Calendar(Calendar::MakeDate | Calendar::MakeTimestamp) | Function::Local(Local::Parse) => false,
        Function::Arithmetic(_) | Function::Math(Math::Round(_) | Math::Abs | Math::Negate) => true,
        Function::Greatest | Function::Least => true,
        Function::Cast | Function::Calendar(_) | Function::Local(_) | Function::Templates(Templates::Write) => {
            has_fixed_texts()
        }
        _ => !value.can_fail_itself(),
    };
    is_fixed(value) || !value.can_fail() || is_own && arguments.iter().all(can_only_overflow)
}
