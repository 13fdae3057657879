//! The commit log's register, as one node reaches it.

use async_trait::async_trait;
use seamline_core::{Error, Result, SqlState};
use seamline_store::log::Register;

use super::{Node, Service};
use crate::audit::{Actor, at_once};
use crate::marks::Mark;

impl Node {
    pub(super) fn actor(&self) -> Actor {
        (self.name, self.started_at.get().copied())
    }
}

#[async_trait]
impl Register for &'static Node {
    async fn read(&self) -> Result<Option<Vec<u8>>> {
        let (node, world) = (*self, self.world);
        let read = move || (at_once(world.register.read()), world.audit().leads(node.actor()));
        let (latest, was_leading) = world.request(node, Service::Log, read).await.ok_or_else(no_answer)?;
        if was_leading {
            world.audit().warrant(node.actor());
        }
        latest
    }

    async fn swap(&self, last: u64, number: u64, value: Vec<u8>) -> Result<bool> {
        let (node, world) = (*self, self.world);
        let swap = move || {
            let author = world.audit().author_of(&value);
            let won = at_once(world.register.swap(last, number, value))?;
            Mark::AppendedFromMirror.hit_if(won && author != node.actor());
            world.audit().log_swapped(author, won);
            Ok(won)
        };
        world.request(node, Service::Log, swap).await.ok_or_else(no_answer)?
    }
}

fn no_answer() -> Error {
    SqlState::UNAVAILABLE.error("the commit log doesn't answer")
}
