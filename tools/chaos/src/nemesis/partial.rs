//! Partial faults: a node, a disk, a link or the store still answers, but can't do all of its work.
//!
//! Each lasts for longer than commits may take to resume, so the cluster has to get past it and can't just wait it out.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::folder::{self, HungDisk};
use super::network::{BUCKET, Cut, Effect};
use super::{LONG, Nemesis, Remedy, Target};
use crate::history::Harm;

#[derive(Clone, Copy, Debug)]
pub(super) enum Partial {
    /// A node runs for a tenth of the time or less, and is never paused for long enough to be missed.
    SlowNode,
    HungDisk,
    /// A worker's links pass only small messages, as with a wrong MTU.
    SmallMessages,
    NarrowLink,
    /// A worker's connections die without a word, as when a NAT forgets them. New ones work.
    DeadConnections,
    /// One worker can't dial the others, which can still dial it.
    DiallingCut,
    /// The bucket refuses one worker's reads.
    RefusedReads,
    RefusedWrites,
    /// The bucket is too busy to give one object to anybody, and no worker has it cached.
    RefusedObject,
}

impl Nemesis {
    pub(super) async fn impair(&mut self, partial: Partial) -> Result<()> {
        let target = if matches!(partial, Partial::SlowNode) { Target::Any } else { Target::Worker };
        let Some(node) = self.choose(target).await.pop() else { return Ok(()) };
        let has_bucket = self.cluster.services.iter().any(|service| service == BUCKET);
        let status = *["403 Forbidden", "503 Slow Down"].choose(&mut self.rng).expect("there are two");
        let refusal = |request: &str| Effect::Refusal { request: request.into(), status };
        match partial {
            Partial::SlowNode => return self.slow_down(node).await,
            Partial::HungDisk => {
                self.announce_of(&node, format!("the disk of {node} hangs"), Harm::LoneImpairment);
                self.remedies.push(Remedy::Unblock(HungDisk::in_folder(&self.cluster.nodes[&node].dir)?));
                self.victims.push(node);
            }
            Partial::DiallingCut => {
                let to =
                    self.cluster.workers().into_iter().map(|worker| worker.name).filter(|it| *it != node).collect();
                let what = format!("{node} can't dial {to:?}");
                self.announce_of(&node, what, Harm::LoneImpairment);
                let (effect, breaks) = (Effect::Silence, self.rng.random());
                self.apply(vec![Cut { from: vec![node], to, is_of_dials: true, effect, breaks }]);
            }
            Partial::RefusedReads if has_bucket => self.impair_links(node, vec![BUCKET.into()], refusal("GET ")),
            Partial::RefusedWrites if has_bucket => self.impair_links(node, vec![BUCKET.into()], refusal("PUT ")),
            Partial::RefusedObject if has_bucket => self.refuse_object(),
            Partial::NarrowLink => {
                let (far, bytes_per_second) = (self.far_ends(&node), self.rng.random_range(50_000..500_000));
                self.impair_links(node, far, Effect::Narrow { bytes_per_second, busy_until: Default::default() });
            }
            Partial::DeadConnections => {
                let far = self.far_ends(&node);
                self.impair_links(node, far, Effect::Dead { before: std::time::Instant::now() });
            }
            // A folder can't be made to refuse.
            Partial::SmallMessages | Partial::RefusedReads | Partial::RefusedWrites | Partial::RefusedObject => {
                let far = self.far_ends(&node);
                self.impair_links(node, far, Effect::SmallMessages);
            }
        }
        sleep(LONG).await;
        Ok(())
    }

    async fn slow_down(&mut self, node: String) -> Result<()> {
        let (awake_ms, until) = (self.rng.random_range(3..50), Instant::now() + LONG);
        let what = format!("{node} runs for {awake_ms} ms in every 500");
        self.announce_of(&node, what, Harm::LonePause);
        while Instant::now() < until {
            for (signal, ms) in [(libc::SIGSTOP, 500 - awake_ms), (libc::SIGCONT, awake_ms)] {
                self.cluster.signal(&node, signal);
                sleep(Duration::from_millis(ms)).await;
            }
        }
        self.remedies.push(Remedy::Resume(vec![node]));
        self.heal().await
    }

    fn announce_of(&mut self, node: &String, what: String, if_alone: Harm) {
        let nodes = std::slice::from_ref(node);
        self.announce(what, self.harm(nodes, if_alone), nodes);
    }

    /// All other nodes, or else the bucket or etcd.
    fn far_ends(&mut self, node: &str) -> Vec<String> {
        match self.cluster.services.choose(&mut self.rng) {
            Some(service) if self.rng.random() => vec![service.clone()],
            _ => self.cluster.nodes.keys().filter(|other| *other != node).cloned().collect(),
        }
    }

    fn impair_links(&mut self, node: String, far: Vec<String>, effect: Effect) {
        self.announce_of(&node, format!("between {node} and {far:?}: {effect}"), Harm::LoneImpairment);
        let (near, breaks) = (vec![node], self.rng.random());
        let cut = |from, to| Cut { from, to, is_of_dials: false, effect: effect.clone(), breaks };
        self.apply(vec![cut(near.clone(), far.clone()), cut(far, near)]);
    }

    /// Commits may stop meanwhile, as for an outage.
    fn refuse_object(&mut self) {
        let request = format!("GET {}", self.cluster.network.last_object_stored());
        let (from, effect) =
            (self.cluster.nodes.keys().cloned().collect(), Effect::Refusal { request, status: "503 Slow Down" });
        self.announce(format!("between all nodes and the bucket: {effect}"), Harm::Disruption, &[]);
        self.apply(vec![Cut { from, to: vec![BUCKET.into()], is_of_dials: false, effect, breaks: false }]);
        self.cluster
            .nodes
            .values()
            .for_each(|node| folder::cached(&node.dir).for_each(|file| drop(std::fs::remove_file(file))));
    }
}
