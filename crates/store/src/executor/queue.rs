//! Who gets the next free core. This file decides, and has no threads and no clock.
//!
//! Work runs in *turns*. [Classes](Class) that all want the cores share them by weight, as in stride scheduling, and the tasks of
//! one class share its time equally. So an epoch has nearly all of the cores while it runs, and yet nothing starves.
//!
//! There are no more turns than cores, with three exceptions, each of which keeps urgent work from waiting for a long turn:
//!
//! * Background turns keep out no others. They are [told](Queue::is_crowded) to end instead.
//! * One short read may always run.
//! * If all turns have [overstayed](OVERSTAY), one more begins. They may be waiting for a lock that preempted work holds.
//!
//! A process may be *starved*: it gets less processor time than its turns ask for, as on a crowded host. A core without a turn is then
//! not idle, as a turn there would take its time from the others. So while an epoch works, the weights apply as if all cores were taken.
//! See `journal/uneven-hosts.md`.

use std::collections::BTreeMap;
use std::time::Duration;

/// The length from which a turn is taken to be blocked, or in code that can't be preempted.
pub(super) const OVERSTAY: Duration = Duration::from_millis(50);
/// For how long a core that an epoch has left is kept for it. Most of its waits, for a file or a peer, are shorter, and each would
/// otherwise last a whole turn of other work.
pub(super) const ANTICIPATION: Duration = Duration::from_micros(500);
/// The time that a class can save up while it has no work, for each unit of its weight. A short epoch is then never interrupted.
const CREDIT: Duration = Duration::from_millis(2);
/// How many more polls than cores a background class may have under way. Each needs a thread, and a trivial task needs one of them.
const SPARE_THREADS: usize = 4;

/// A kind of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// The flushes that a commit waits for.
    Flushes,
    /// The work that a barrier waits for.
    Epochs,
    /// The merges that keep lookups quick.
    Merges,
    /// The pages of short reads.
    Reads,
    /// The steps of views that trail, and the storing of all steps' output.
    CatchUps,
    /// The steps of new views, and merges that can wait.
    Backfills,
    /// Reads that have proved long.
    LongReads,
}

impl Class {
    pub(super) const ALL: [Self; 7] =
        [Self::Flushes, Self::Epochs, Self::Merges, Self::Reads, Self::CatchUps, Self::Backfills, Self::LongReads];

    /// The name of its threads, and its weight.
    pub(super) fn traits(self) -> (&'static str, u32) {
        match self {
            Self::Flushes => ("flushes", 256),
            Self::Epochs => ("epochs", 64),
            Self::Merges => ("merges", 32),
            Self::Reads => ("pages", 8),
            Self::CatchUps => ("catch-ups", 6),
            Self::Backfills => ("backfills", 2),
            Self::LongReads => ("long-reads", 2),
        }
    }

    pub(super) fn is_background(self) -> bool {
        self >= Self::CatchUps
    }

    /// Whether neither a commit nor a short read waits for it.
    fn can_wait(self) -> bool {
        self == Self::Merges || self.is_background()
    }
}

/// The use of one core by one task.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Turn {
    pub class: Class,
    pub began: Duration,
    place: Place,
    /// Whether it is the one short read that takes no core.
    is_reserve: bool,
}

/// A task's place in its class: the virtual time that it has had, and a serial number.
type Place = (Duration, u64);

struct Line<T> {
    /// The tasks that are to be polled, and those that were preempted within a poll.
    ready: BTreeMap<Place, T>,
    preempted: BTreeMap<Place, T>,
    /// The time of all its turns that have ended.
    time: Duration,
    /// The time that the class has had, over its weight.
    pass: Duration,
    /// The time that a task would have had, if it had always had an equal share of the class.
    virtual_time: Duration,
}

pub(super) struct Queue<T> {
    cores: usize,
    /// Whether the process gets less processor time than its turns ask for.
    pub is_starved: bool,
    lines: [Line<T>; Class::ALL.len()],
    turns: Vec<Turn>,
    /// Until when each core that an epoch has left is kept for it.
    kept_until: Vec<Duration>,
    /// The highest pass at which a class has been given a core.
    pass: Duration,
    serial: u64,
}

impl<T> Queue<T> {
    pub fn new(cores: usize) -> Self {
        let (time, pass, virtual_time) = Default::default();
        let lines =
            Class::ALL.map(|_| Line { ready: BTreeMap::new(), preempted: BTreeMap::new(), time, pass, virtual_time });
        Self { cores, is_starved: false, lines, turns: Vec::new(), kept_until: Vec::new(), pass, serial: 0 }
    }

    /// The virtual time at which a new task of a class starts.
    pub fn virtual_time(&self, class: Class) -> Duration {
        self.lines[class as usize].virtual_time
    }

    /// For how long a class has had cores, in all, as of `now`.
    pub fn time(&self, class: Class, now: Duration) -> Duration {
        let running = self.turns.iter().filter(|turn| turn.class == class);
        self.lines[class as usize].time + running.map(|turn| now.saturating_sub(turn.began)).sum::<Duration>()
    }

    /// Adds a task that has had this much `virtual_time`.
    pub fn push(&mut self, class: Class, virtual_time: Duration, is_preempted: bool, task: T) {
        let line = &mut self.lines[class as usize];
        line.pass = line.pass.max(self.pass.saturating_sub(CREDIT));
        self.serial += 1;
        let place = (virtual_time.max(line.virtual_time), self.serial);
        if is_preempted { &mut line.preempted } else { &mut line.ready }.insert(place, task);
    }

    /// Begins the next turn, if one may begin.
    pub fn begin(&mut self, now: Duration) -> Option<(Turn, T)> {
        let has_overstayed = self.cores_taken(|_| true) > 0
            && self.turns.iter().all(|turn| turn.is_reserve || now >= turn.began + OVERSTAY);
        self.kept_until.retain(|&until| now < until);
        let kept = if self.first_in(Class::Epochs).is_some() { 0 } else { self.kept_until.len() };
        let epochs_pass = self.is_epoch_short_of_time().then(|| self.lines[Class::Epochs as usize].pass);
        let candidates = Class::ALL.into_iter().filter_map(|class| {
            let (place, pass) = (self.first_in(class)?, self.lines[class as usize].pass);
            let is_reserve = class == Class::Reads && self.turns.iter().all(|turn| !turn.is_reserve);
            let taken = self.cores_taken(|other| class.is_background() || !other.is_background());
            let taken = taken + if class > Class::Epochs { kept } else { 0 };
            let has_core = taken < self.cores && !(class.can_wait() && epochs_pass.is_some_and(|it| it < pass));
            (is_reserve || has_overstayed || has_core).then_some(((!is_reserve).then_some(pass), class, place))
        });
        let (pass, class, place) = candidates.min()?;
        self.pass = self.pass.max(pass.unwrap_or_default());
        let (line, turn) =
            (&mut self.lines[class as usize], Turn { class, began: now, place, is_reserve: pass.is_none() });
        self.turns.push(turn);
        self.kept_until.pop_if(|_| class == Class::Epochs);
        Some((turn, line.ready.remove(&place).or_else(|| line.preempted.remove(&place))?))
    }

    /// Ends a turn. Returns the virtual time that its task has had.
    pub fn end(&mut self, turn: Turn, now: Duration) -> Duration {
        let (time, running) = (now.saturating_sub(turn.began), self.running(turn.class));
        self.turns.retain(|other| *other != turn);
        self.kept_until.extend((turn.class == Class::Epochs).then_some(now + ANTICIPATION));
        let line = &mut self.lines[turn.class as usize];
        line.time += time;
        line.pass += if turn.is_reserve { Duration::ZERO } else { time / turn.class.traits().1 };
        line.virtual_time += time / (running + line.ready.len() + line.preempted.len()) as u32;
        turn.place.0 + time
    }

    /// Whether the turns of the background are in the way, and so are to end.
    pub fn is_crowded(&self) -> bool {
        self.cores_taken(|_| true) > self.cores || self.is_starved && self.running(Class::Epochs) > 0
    }

    /// Whether any other turn would slow an epoch down, even on a core that has none.
    fn is_epoch_short_of_time(&self) -> bool {
        self.is_starved
            && (self.running(Class::Epochs) > 0 || self.first_in(Class::Epochs).is_some() || self.keeps_cores())
    }

    /// Whether a turn may be able to begin once [`ANTICIPATION`] has passed.
    pub fn keeps_cores(&self) -> bool {
        !self.kept_until.is_empty()
    }

    /// The place of the first task of a class that has a thread, or may be given one.
    fn first_in(&self, class: Class) -> Option<Place> {
        let Line { ready, preempted, .. } = &self.lines[class as usize];
        let max_threads = self.cores + if class.is_background() { SPARE_THREADS } else { 0 };
        let ready = ready.keys().next().filter(|_| self.running(class) + preempted.len() < max_threads);
        ready.into_iter().chain(preempted.keys().next()).min().copied()
    }

    fn running(&self, class: Class) -> usize {
        self.turns.iter().filter(|turn| turn.class == class).count()
    }

    fn cores_taken(&self, by: impl Fn(Class) -> bool) -> usize {
        self.turns.iter().filter(|turn| !turn.is_reserve && by(turn.class)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::Class::*;
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The percentage of one core that each of these endless tasks gets, if its turns take so many milliseconds.
    fn shares<const N: usize>(queue: &mut Queue<usize>, tasks: [(Class, u32); N]) -> [u32; N] {
        let (mut now, mut had) = (Duration::ZERO, [0; N]);
        // Its clock starts anew.
        queue.kept_until.clear();
        tasks.iter().enumerate().for_each(|(task, &(class, _))| queue.push(class, Duration::ZERO, false, task));
        while let Some((turn, task)) = queue.begin(now).or_else(|| queue.begin(now + ANTICIPATION)) {
            (now, had[task]) = (now + tasks[task].1 * MS, had[task] + tasks[task].1);
            let virtual_time = queue.end(turn, now);
            if now < 20_000 * MS {
                queue.push(turn.class, virtual_time, false, task);
            }
        }
        had.map(|millis| (millis + 100) / 200)
    }

    /// The classes whose turns begin when these tasks come, at so many milliseconds.
    fn begun(queue: &mut Queue<usize>, classes: &[Class], millis: u32) -> Vec<Class> {
        classes.iter().for_each(|&class| queue.push(class, Duration::ZERO, false, 0));
        std::iter::from_fn(|| queue.begin(millis * MS)).map(|(turn, _)| turn.class).collect()
    }

    #[test]
    fn epochs_have_nearly_all_of_the_time_whatever_came_before_and_nothing_starves() {
        let queue = &mut Queue::new(1);
        for alone in [Epochs, Backfills] {
            assert_eq!(shares(queue, [(alone, 4)]), [100]);
            assert_eq!(shares(queue, [(Epochs, 1), (Backfills, 20)]), [97, 3]);
        }
        assert_eq!(shares(queue, [(CatchUps, 4), (Backfills, 4), (LongReads, 40)]), [60, 20, 20]);
    }

    #[test]
    fn the_tasks_of_a_class_share_it_by_time_and_not_by_turns() {
        assert_eq!(shares(&mut Queue::new(1), [(Backfills, 1), (Backfills, 40)]).map(|it| it >= 30), [true; 2]);
    }

    #[test]
    fn an_epoch_does_not_wait_for_the_background_which_is_told_to_give_way() {
        let queue = &mut Queue::new(2);
        assert_eq!(begun(queue, &[Backfills; 3], 0), [Backfills; 2]);
        assert!(!queue.is_crowded());
        assert_eq!(begun(queue, &[Epochs; 3], 1), [Epochs; 2]);
        assert!(queue.is_crowded());
    }

    #[test]
    fn a_core_is_kept_through_a_short_wait_of_an_epoch() {
        let queue = &mut Queue::new(1);
        queue.push(Epochs, Duration::ZERO, false, 0);
        let (turn, _) = queue.begin(Duration::ZERO).unwrap();
        queue.end(turn, MS);
        assert_eq!([begun(queue, &[Merges], 1), begun(queue, &[], 2)], [vec![], vec![Merges]]);
    }

    /// The same as [`shares`], on four cores, of which no task can use more than one. Its turns take 4 ms.
    fn shares_of_four_cores<const N: usize>(is_starved: bool, classes: [Class; N]) -> [u32; N] {
        let (mut queue, mut had) = (Queue { is_starved, ..Queue::new(4) }, [0; N]);
        classes.iter().enumerate().for_each(|(task, &class)| queue.push(class, Duration::ZERO, false, task));
        for now in (0..5000).map(|turn| 4 * turn * MS) {
            for (turn, task) in Vec::from_iter(std::iter::from_fn(|| queue.begin(now))) {
                let virtual_time = queue.end(turn, now + 4 * MS);
                queue.push(turn.class, virtual_time, false, task);
                had[task] += 1;
            }
        }
        had.map(|turns| (turns + 25) / 50)
    }

    #[test]
    fn a_starved_process_has_no_idle_cores_beside_an_epoch_and_yet_nothing_stops() {
        let classes = [Epochs, Merges, Backfills, Reads];
        assert_eq!(shares_of_four_cores(false, classes), [100; 4]);
        assert_eq!(shares_of_four_cores(true, classes), [100, 50, 3, 100]);
        assert_eq!(shares_of_four_cores(true, [Merges, Backfills]), [100; 2]);
    }

    #[test]
    fn in_a_starved_process_the_background_gives_way_to_an_epoch_and_goes_on_while_that_waits() {
        let queue = &mut Queue { is_starved: true, ..Queue::new(4) };
        queue.push(Backfills, Duration::ZERO, false, 0);
        let (step, _) = queue.begin(Duration::ZERO).unwrap();
        assert!(!queue.is_crowded());
        queue.push(Epochs, Duration::ZERO, false, 0);
        let (epoch, _) = queue.begin(4 * MS).unwrap();
        assert!(queue.is_crowded());
        queue.end(step, 5 * MS);
        assert_eq!(begun(queue, &[Backfills, Flushes], 5), [Flushes]);
        queue.end(epoch, 6 * MS);
        assert_eq!([begun(queue, &[], 6), begun(queue, &[], 7)], [vec![], vec![Backfills]]);
    }

    #[test]
    fn beside_full_cores_only_one_short_read_begins_until_all_turns_have_overstayed() {
        let queue = &mut Queue::new(2);
        begun(queue, &[Epochs; 2], 0);
        assert_eq!(begun(queue, &[Flushes, Reads, Reads, Backfills], 1), [Reads]);
        assert_eq!(begun(queue, &[], 50), [Flushes]);
    }
}
