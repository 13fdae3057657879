//! The deadline of a commit that waits for a member which passes its [probes](super::health).
//!
//! That member reports a [`Blockage`]: an upload that the store doesn't take, or an epoch that doesn't move. The cause may be one
//! object's name, which no other worker would fare better with. So the first step is a new generation with the same members.
//!
//! > A member is left out only if the same kind of work blocks a commit again, before the member has done as much of it.
//!
//! While other members are in trouble too, the store is the likelier cause. Members that block every generation together must then do so
//! for [`MAX_BLOCKAGE`]. If the trouble passes from one member to another, one must have blocked commits for a whole minute.
//!
//! Nothing else can object to either step. What looks blocked may only be slow, so each deadline is at least the time that has been
//! given up so far. Work that can end at all therefore does.

use std::collections::BTreeMap;
use std::time::Duration;

use super::cadence::STUCK_AFTER;
use super::gate::MAX_BLOCKAGE;
use crate::LinkId;
use crate::message::{Blockage, StoreWait};

/// The deadline while other members are in trouble too. It leaves three of the promised ten seconds for the next generation.
const SHARED_DEADLINE: Duration = Duration::from_secs(7);
/// For how long a blockage counts against its member, and as a sign of the store's trouble.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// For how long a report holds. It is repeated twice a second.
const REPORT_HOLDS: Duration = Duration::from_secs(1);

/// What follows a deadline.
pub(crate) enum Step {
    /// Another generation. The members that have blocked this one are given, each with the reason.
    Restart(Vec<(LinkId, String)>),
    LeaveOut(LinkId, String),
}

#[derive(Default)]
pub(crate) struct Deadlines {
    records: BTreeMap<LinkId, Record>,
    /// When each member last said that an upload was overdue.
    overdue_at: BTreeMap<LinkId, Duration>,
    /// The same, or that one had needed a hedge.
    hindered_at: BTreeMap<LinkId, Duration>,
    /// How long the last epoch had computed that was given up, and when that was.
    longest_work: (Duration, Duration),
}

#[derive(Default)]
struct Record {
    reported_at: Duration,
    /// What it has reported then, unless a step has followed.
    blockage: Option<Blockage>,
    /// The ages of its blockages that have been given up in a row, and the bytes of rows and the kinds of work in the last.
    given_up: Duration,
    row_bytes: u64,
    kinds: u8,
}

impl Deadlines {
    pub(crate) fn note_blockage(&mut self, now: Duration, member: LinkId, blockage: Blockage) {
        let record = self.records.entry(member).or_default();
        (record.reported_at, record.blockage) = (now, Some(blockage));
    }

    pub(crate) fn note_overdue_upload(&mut self, now: Duration, member: LinkId) {
        self.overdue_at.insert(member, now);
        self.hindered_at.insert(member, now);
    }

    /// Notes that a `member` has stored its part of a commit, by these `requests`.
    pub(crate) fn note_upload(&mut self, now: Duration, member: LinkId, requests: StoreWait) {
        self.hindered_at.extend(requests.has_needed_a_hedge.then_some((member, now)));
        if let Some(record) = self.records.get_mut(&member) {
            record.blockage = None;
            record.given_up *= u32::from(requests.row_bytes < record.row_bytes / 2);
        }
    }

    /// Forgets a worker, as it is lost or left out.
    pub(crate) fn remove(&mut self, worker: LinkId) {
        self.records.remove(&worker);
        self.overdue_at.remove(&worker);
        self.hindered_at.remove(&worker);
    }

    /// Whether one slow upload of a `member`, among `member_count`, may be chance. It then proves no more than a blockage does.
    pub(crate) fn may_be_chance(&self, now: Duration, member: LinkId, member_count: usize) -> bool {
        self.is_shared(&self.hindered_at, now.saturating_sub(REMEMBERED_FOR), member, member_count)
    }

    /// Whether another member has lately been blocked, or a third of the others have been `troubled_at` a time `since` then.
    fn is_shared(
        &self,
        troubled_at: &BTreeMap<LinkId, Duration>,
        since: Duration,
        member: LinkId,
        member_count: usize,
    ) -> bool {
        let troubled = troubled_at.iter().filter(|(other, at)| **other != member && **at >= since);
        3 * troubled.count() >= member_count - 1 || self.records.keys().any(|other| *other != member)
    }

    /// The step that is due, if one is, for the `late` ones among `member_count` members. Nobody is left out if the store `ails_most`.
    pub(crate) fn enforce(
        &mut self,
        now: Duration,
        late: &[LinkId],
        member_count: usize,
        ails_most: bool,
    ) -> Option<Step> {
        self.records.retain(|_, record| now < record.reported_at + REMEMBERED_FOR);
        let (longest_work, given_up_at) = self.longest_work;
        let work_deadline = if now < given_up_at + 10 * REMEMBERED_FOR { 2 * longest_work } else { Duration::ZERO };
        let blocker = |member: &LinkId| {
            let record = self.records.get(member).filter(|record| now < record.reported_at + REPORT_HOLDS)?;
            let blockage = record.blockage.as_ref()?;
            let age = blockage.age + (now - record.reported_at);
            (!blockage.is_computing || age >= work_deadline).then(|| (*member, age, record.given_up, blockage.clone()))
        };
        let blockers = Vec::from_iter(late.iter().filter_map(blocker));
        // No other generation would compute any sooner.
        if blockers.iter().filter(|(.., blockage)| blockage.is_computing).count() * 2 > member_count {
            return None;
        }
        let is_shared =
            self.is_shared(&self.overdue_at, now.saturating_sub(SHARED_DEADLINE), blockers.first()?.0, member_count);
        let may_leave_out = !ails_most && blockers.len() < member_count;
        let grace = match is_shared {
            false => Duration::ZERO,
            true if self.records.len() == blockers.len() => MAX_BLOCKAGE,
            true => REMEMBERED_FOR,
        };
        let culprit = blockers.iter().find(|(member, age, given_up, blockage)| {
            let grace = if self.records[member].kinds & blockage.kinds == 0 { REMEMBERED_FOR } else { grace };
            may_leave_out && !given_up.is_zero() && *given_up + *age >= grace
        });
        let deadline = if is_shared && member_count > 1 { SHARED_DEADLINE } else { STUCK_AFTER };
        if culprit.is_none() && blockers.iter().all(|(_, age, given_up, _)| *age < deadline.max(*given_up)) {
            return None;
        }
        for (member, age, _, blockage) in &blockers {
            let record = self.records.get_mut(member).expect("a blocker's record");
            (record.blockage, record.given_up, record.row_bytes) = (None, record.given_up + *age, blockage.row_bytes);
            record.kinds = blockage.kinds;
            if blockage.is_computing {
                self.longest_work = (*age, now);
            }
        }
        Some(match culprit {
            Some((member, .., blockage)) => {
                Step::LeaveOut(*member, format!("it has blocked commits in successive generations: {}", blockage.why))
            }
            None => Step::Restart(blockers.into_iter().map(|(member, .., blockage)| (member, blockage.why)).collect()),
        })
    }
}
