//! The time that DML statements may take of the epochs, however many there are.
//!
//! A DML statement runs inside an epoch, where every commit waits for it. So an epoch's DML statements share
//! [`Tuning::timeout`](crate::Tuning) by the wall clock: one that has begun may finish, and those after it are
//! postponed. The next few commits are then a *rest*, in which only cheap DML statements run. So two long epochs never
//! follow each other, and costly DML statements don't keep cheap ones waiting for long.
//!
//! Each worker goes by its own clock. They vote on every DML statement, and one vote to postpone it is enough.

use std::collections::VecDeque;

use seamline_core::cancel::Cancel;
use seamline_core::{Result, SqlState};

/// The most work, in the units of a cancellation's checkpoints, that a DML statement's expressions do on one worker: about two
/// seconds. An dml runs within an epoch, where no client can cancel it and every commit waits for it.
pub(super) const MAX_DML_WORK: usize = 1 << 29;
/// The length of a rest. Its first commit may have been due before any postponed dml could be sent again.
const COMMITS_OF_REST: u32 = 2;

/// The commits that are left of a rest.
#[derive(Default)]
pub(crate) struct Rest(u32);

/// How much a DML statement may do in this epoch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Turn {
    /// All that a DML statement ever may. If it needs more, it fails.
    Whole,
    /// This much work, in the units of [`MAX_DML_WORK`]. If it needs more, it is postponed.
    Brief(usize),
    /// Nothing.
    Postponed,
}

impl Turn {
    /// Does a DML statement's `work`, unless that takes more than this turn allows.
    pub(super) async fn run<T>(self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let postponed = || SqlState::POSTPONED.error("the statement waits for an epoch with time for it");
        let too_costly = || SqlState::LIMIT_EXCEEDED.error("the statement's expressions take too long; split it");
        match self {
            Self::Whole => Cancel::after(MAX_DML_WORK, too_costly).run(work).await?,
            Self::Brief(most) => Cancel::after(most, postponed).run(work).await?,
            Self::Postponed => Err(postponed()),
        }
    }
}

impl Rest {
    /// The turn of one of an epoch's `dmls`, given whether those before it have used up their time.
    pub(super) fn turn(&self, dmls: usize, is_overdue: bool) -> Turn {
        match (is_overdue, self.0) {
            (true, _) => Turn::Postponed,
            (false, 0) => Turn::Whole,
            (false, _) => Turn::Brief(MAX_DML_WORK / 16 / dmls),
        }
    }

    /// Notes the end of an epoch, and whether its DML statements used up their time.
    pub(super) fn end_epoch(&mut self, commits: bool, is_overdue: bool) {
        self.0 = match self.0 {
            0 if is_overdue => COMMITS_OF_REST,
            left => left.saturating_sub(commits.into()),
        };
    }
}

/// An epoch's `dmls` in the order that they run: by turns the one that has been postponed most, so that none waits without end,
/// and the one that has been least, which may well be cheap. Those that never have keep their order.
pub(super) fn in_turn<T>(mut dmls: Vec<T>, postponements: impl Fn(&T) -> u32) -> Vec<T> {
    dmls.sort_by_key(&postponements);
    let (mut left, mut ordered) = (VecDeque::from(dmls), Vec::new());
    while !left.is_empty() {
        ordered.extend(left.pop_back_if(|dml| postponements(dml) > 0));
        ordered.extend(left.pop_front());
    }
    ordered
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_dmls_that_have_waited_longest_take_turns_with_the_newest() {
        let dmls = vec![('a', 0), ('b', 0), ('c', 1), ('d', 7), ('e', 0), ('f', 0)];
        assert_eq!(String::from_iter(in_turn(dmls, |it| it.1).iter().map(|it| it.0)), "dacbef");
    }

    #[test]
    fn a_long_epoch_is_followed_by_two_commits_of_brief_dmls_and_then_costly_ones_have_a_turn_again() {
        let mut rest = Rest::default();
        assert_eq!([rest.turn(2, false), rest.turn(2, true)], [Turn::Whole, Turn::Postponed]);
        let is_whole = [true, false, true, true].map(|commits| {
            rest.end_epoch(commits, true);
            rest.turn(2, false) == Turn::Whole
        });
        assert_eq!(is_whole, [false, false, false, true]);
    }
}
