//! Whether arithmetic on a view's clock can fail. If so, it needs a [guard](super::guard), like a subquery.
//!
//! No row has a part in it, so it can simply be tried. But a trial speaks for other times only if the sole risk is a result that is
//! out of range: `1 / extract(dow FROM now())` works on six days of seven.

use recursive::recursive;

use super::{Aggregate, Rel, Source};
use crate::scalar::{Arithmetic, Calendar, Fold, Function, Ids, Local, Math, Node, Scalar, Templates, Var};
use crate::value::Type;

/// Times that are not far off. Their fields are as small, and as large, as fields get.
const TRIALS: [&str; 2] = ["2034-01-01 00:00:00+00", "2032-12-31 23:59:59.999999+00"];

impl Rel {
    /// Whether it reads only the clock, and computes its columns at any time.
    pub(super) fn works_at_any_time(&self) -> bool {
        let works = |(_, value): &(Var, Scalar)| !value.columns().is_empty() || value.constant().is_ok();
        let at = |time: &&str| self.at(&Scalar::literal(Type::Text, *time).cast(Type::TimestampTz));
        TRIALS.iter().all(|time| at(time).is_some_and(|columns| columns.iter().all(works)))
            && self.scalars().into_iter().all(can_only_overflow)
    }

    /// If it reads only the clock, the same row from an aggregate of that. A guard may be joined to this, but not to the clock itself.
    pub(super) fn with_joinable_clock(self, ids: &mut Ids) -> Self {
        if !self.reads_only_clock() {
            return self;
        }
        let [exact, now] = [(); 2].map(|()| ids.var(Type::TimestampTz));
        let latest = Aggregate::of(Fold::Max, vec![exact.into()]);
        let clock = Self::Scan(Source::Clock, vec![(exact, 0)]).aggregate(Vec::new(), vec![(now, latest)]);
        clock.project(self.at(&now.into()).expect("it reads only the clock"))
    }

    /// If it reads only the clock, its columns at this time.
    fn at(&self, time: &Scalar) -> Option<Vec<(Var, Scalar)>> {
        match self {
            Self::Project(input, columns) => {
                let (known, mut columns) = (input.at(time)?, columns.clone());
                columns.iter_mut().for_each(|(_, value)| value.inline(&known));
                Some(columns)
            }
            Self::Scan(Source::Clock, columns) => {
                Some(columns.iter().map(|&(var, _)| (var, time.clone().cast(var.ty))).collect())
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
