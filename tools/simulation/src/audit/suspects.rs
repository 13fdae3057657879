//! At most a third of the workers are out on suspicion, unless they are one zone or have stopped commits or streams.
//!
//! Only the leader's log says why a worker has gone. Who has gone, and when, is taken from the commits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::Commit;

use crate::clock;
use crate::names::Name;

/// For how long a worker that fails its probes has stopped commits, if it goes beyond the third.
const BLOCKAGE: Duration = Duration::from_secs(5);

/// The workers that the present leader has left out on suspicion, each with the reason, until they are members again.
static ACCUSED: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());

/// Takes a line of any node's log.
pub fn note(line: &str) {
    if line.starts_with("leading, from") {
        ACCUSED.lock().clear();
    } else if let Some((name, _)) = line.split_once(" is gone") {
        ACCUSED.lock().remove(name);
    } else if let Some((name, why)) = line.split_once(" is left out: ").filter(|(_, why)| !why.contains("can't dial")) {
        ACCUSED.lock().insert(name.into(), why.into());
    }
}

#[derive(Default)]
pub struct Suspects {
    /// Those of the accused that have lost their partitions.
    out: BTreeSet<String>,
}

impl Suspects {
    pub(super) fn check(&mut self, last: Option<(&Commit, Duration)>, commit: &Commit, zones: &BTreeMap<Name, u8>) {
        let Some((last, last_at)) = last else { return };
        let names = |commit: &Commit| BTreeSet::from_iter(commit.members.iter().map(|member| member.name.clone()));
        let (before, after, mut accused) = (names(last), names(commit), ACCUSED.lock());
        accused.retain(|name, _| before.contains(name) || !after.contains(name));
        let total = (&before | &self.out).len();
        self.out.extend(&before - &after);
        self.out.retain(|name| accused.contains_key(name));

        let zones = BTreeSet::from_iter(self.out.iter().map(|name| zones.get(name.as_str())));
        let is_one_zone = zones.len() == 1 && !zones.contains(&None);
        for name in self.out.intersection(&before).filter(|_| self.out.len() > (total + 1) / 3) {
            let why = &accused[name];
            let is_only_slow = ["it is slow", "far longer", "carries only"].iter().any(|words| why.contains(words));
            let has_blocked = clock::now() >= last_at + BLOCKAGE || why.contains("commit log");
            let is_excused =
                if is_only_slow { has_blocked && why.ends_with("and wait for it") } else { is_one_zone || has_blocked };
            assert!(is_excused, "over a third are out on suspicion: {:?}", self.out);
        }
    }
}
