//! How a node shows a leader that they share a store, before either heeds anything else that the other says.
//!
//! > A node has a leader's timeline among its credentials only once that leader has found the node's proof in its own store.
//!
//! A copy of a store has all that its original had, and its log names the original's leader. But the proof is named by both
//! the leader's term and the node's process, so it is younger than any copy that either could have been started on.
//! It holds for the whole term: what a worker stores after that is looked for at each commit. Once some
//! of that has been missing, a proof is not enough, and each node must also store an object, as it would for a commit.
//!
//! The proof also shows that two locations are one store. So whichever of the two is new to it takes the other's
//! [fingerprint](Bucket::fingerprint), and all agree on which sources and sinks are the cluster's own.

use std::mem::replace;
use std::time::{Duration, SystemTime};

use seamline_control::message::Introduction;
use seamline_core::{Incarnation, ObjectName, Result, Timeline};
use seamline_store::Bucket;
use seamline_store::log::{Entry, Mirror};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Environment;
use crate::network::{Link, Purpose, unavailable};

/// The pause before a node that has been refused tries again.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// After waiting this long for its store, a node tells the leader so, and goes on waiting.
const TIMEOUT: Duration = Duration::from_secs(2);

/// What a node says first on its link to a leader.
#[derive(Serialize, Deserialize)]
enum Plea {
    /// It has stored its proof, in the store at this location. Answered with a `Result<Verdict>`.
    Proof(String),
    /// It can't yet, for this reason.
    Trouble(String),
    /// It has been admitted, and its peers will find it so. The link is now for following. This is its wall clock's time.
    Admitted(SystemTime),
}

/// What a leader says to a proof that it doesn't refuse.
#[derive(Serialize, Deserialize)]
enum Verdict {
    /// The node is admitted.
    Accepted,
    /// The node must also store this object, and plead again.
    WantsObject(ObjectName),
    /// The node is admitted once it has [equated](Bucket::equate) its location with the leader's, which has this local fingerprint.
    WantsAlias(String),
}

impl Environment {
    /// Opens a link to the leader that has written `entry`, and tries for as long as that lasts to be admitted with `bucket`.
    pub(crate) async fn join(&self, entry: &Entry, me: Introduction, bucket: &Bucket) -> Result<Link> {
        let mut link = self.dial(&entry.leader.address, Purpose::Follow(entry.timeline, me)).await?;
        link.swap_large_messages()
            .await
            .map_err(|_| unavailable("the leader has gone, or large messages don't reach it"))?;
        let (sender, mut last_refusal) = (link.sender.clone(), None);
        while self.credentials.present().timeline != Some(entry.timeline) {
            let verdict = tokio::select! {
                biased;
                () = sender.broken() => return Err(unavailable("the leader has gone, or is of another term")),
                verdict = async {
                    bucket.check_successor(entry.cluster).await?;
                    self.prove(entry, bucket, &mut link).await
                } => verdict,
            };
            if let Err(refusal) = verdict.and_then(|()| bucket.bind(entry.cluster, entry.commit.as_ref())) {
                sender.post(&Plea::Trouble(refusal.message.clone()));
                if last_refusal.replace(refusal.clone()).as_ref() != Some(&refusal) {
                    tracing::warn!("not admitted by {}: {}", entry.leader.name, refusal.message);
                }
                sleep(RETRY_AFTER).await;
            } else {
                self.credentials.admit_to(entry.timeline);
            }
        }
        sender.post(&Plea::Admitted((self.clock)()));
        Ok(link)
    }

    async fn prove(&self, entry: &Entry, bucket: &Bucket, link: &mut Link) -> Result<()> {
        let mirror = Mirror::new(self.log.clone(), bucket.clone());
        let proof = mirror.put_proof(entry.timeline, self.credentials.present().incarnation);
        // The second fails if its log is an old copy of the one that the store mirrors.
        let mut storing = Box::pin(futures::future::try_join(bucket.drawing_on_reserve(proof), mirror.check_log()));
        loop {
            match timeout(TIMEOUT, &mut storing).await {
                Ok(stored) => break stored.map(drop)?,
                Err(_) => link.sender.post(&Plea::Trouble("the store failed: it doesn't answer".into())),
            }
        }
        loop {
            link.sender.post(&Plea::Proof(bucket.location()));
            match link.receiver.recv::<Result<_>>().await?? {
                Verdict::Accepted => return Ok(()),
                Verdict::WantsObject(object) => bucket.put(object, Default::default()).await?,
                Verdict::WantsAlias(leaders) => return bucket.equate(&leaders).await,
            }
        }
    }
}

/// The leader's end of [`Environment::join`].
#[derive(Clone)]
pub(crate) struct Examiner {
    pub(crate) mirror: Mirror,
    pub(crate) bucket: Bucket,
    pub(crate) timeline: Timeline,
    /// Whether nodes must also store an object.
    pub(crate) wants_object: bool,
}

impl Examiner {
    /// Returns the time by the `node`'s clock once it is admitted, or else why it isn't so far.
    pub(crate) async fn examine(&self, node: Incarnation, link: &mut Link) -> Result<Result<SystemTime, String>> {
        let mut has_asked = false;
        loop {
            match link.receiver.recv().await? {
                Plea::Admitted(time) => return Ok(Ok(time)),
                Plea::Trouble(why) => return Ok(Err(why)),
                Plea::Proof(location) => {
                    link.sender.post(&self.look_for_proof(node, &location, replace(&mut has_asked, true)).await)
                }
            }
        }
    }

    /// Judges a `node` whose store is at `location`. It is asked for an object only the first time.
    async fn look_for_proof(&self, node: Incarnation, location: &str, has_asked: bool) -> Result<Verdict> {
        let object = ObjectName::of_probe(self.timeline.0 ^ node.0);
        let is_found = match (self.wants_object, has_asked) {
            (false, _) => self.mirror.has_proof(self.timeline, node).await?,
            (true, false) => return Ok(Verdict::WantsObject(object)),
            (true, true) => self.mirror.has_proof(self.timeline, node).await? && self.bucket.has(object).await?,
        };
        if !is_found {
            Err(unavailable("its store is not this cluster's: check --store"))
        } else if location == self.bucket.location() {
            Ok(Verdict::Accepted)
        } else {
            self.bucket.local_fingerprint().await.map(Verdict::WantsAlias)
        }
    }
}
