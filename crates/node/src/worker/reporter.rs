//! A worker's line to the leader, for one generation.

use seamline_control::message::{Progress, ToLeader};
use seamline_core::Generation;

use crate::network::Sender;

/// Sends the leader news of one generation.
#[derive(Clone)]
pub(super) struct Reporter(pub Generation, pub Sender);

impl Reporter {
    pub(super) fn report(&self, progress: Progress) {
        self.1.post(&ToLeader::Progress(self.0, progress));
    }
}
