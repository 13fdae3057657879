//! A stream's messages, each read only once there is memory for it.
//!
//! gRPC puts a message's length before it. tonic would read on at once, and keep its buffer afterwards, so a thousand
//! streams would hold a thousand batches. Here they take turns, and the rest of their data waits with the producers.

use std::sync::Arc;
use std::time::Duration;

use arrow::ipc::{self, root_as_message};
use arrow_flight::FlightData;
use axum::body::{Body, BodyDataStream};
use bytes::{Buf, Bytes};
use futures::{FutureExt, StreamExt};
use prost::Message;
use seamline_core::Result;
use seamline_core::memory::{self, Account, Queue, Turn};
use tokio::time::timeout;

use super::{MAX_BATCH_BYTES, invalid, too_large};

/// Room for a batch's header and padding.
const MAX_MESSAGE_BYTES: usize = MAX_BATCH_BYTES + (1 << 20);
/// Smaller messages never wait for larger ones.
const FREE_BYTES: usize = 256 << 10;
/// A producer that takes longer to send one message loses its turn, so that it can't hold up the others.
const TURN: Duration = Duration::from_secs(5);
const HEADER_BYTES: usize = 5;

/// The memory for all streams' batches that the cluster has not yet admitted.
#[derive(Clone)]
pub struct StreamBudget {
    queue: Arc<Queue>,
    /// What a producer may send beyond what was read. The most allows 4 GB/s at a round trip of a millisecond.
    pub window_bytes: u32,
}

impl StreamBudget {
    pub fn within(memory_bytes: u64) -> Self {
        // A batch may wait for as long as the cluster pushes back, so its turn has no end.
        let queue = Arc::new(Queue::new((memory_bytes / 16).min(1 << 30) as usize, Duration::MAX));
        let window_bytes = (memory_bytes / 1024).clamp(256 << 10, 4 << 20) as u32;
        Self { queue, window_bytes }
    }
}

/// The body of one call of `DoPut`.
pub struct Messages {
    budget: StreamBudget,
    body: BodyDataStream,
    unread: Bytes,
    /// What the last message holds of the budget, and the bytes that this is for.
    turn: (Turn, usize),
}

impl Messages {
    pub fn new(budget: StreamBudget, body: Body) -> Self {
        Self { budget, body: body.into_data_stream(), unread: Bytes::new(), turn: Default::default() }
    }

    /// The next message. The last one must have been handed on, as its memory is given back.
    pub async fn next(&mut self) -> Result<Option<FlightData>> {
        self.turn = Default::default();
        if !self.has_more().await? {
            return Ok(None);
        }
        let mut header = Vec::new();
        self.fill(&mut header, HEADER_BYTES).await?;
        let len = (&header[1..]).get_u32() as usize;
        if header[0] != 0 {
            return Err(invalid("compressed messages are not supported"));
        } else if len > MAX_MESSAGE_BYTES {
            return Err(too_large());
        }
        self.reserve(len).await?;
        let mut message = Vec::with_capacity(len);
        match timeout(TURN, self.fill(&mut message, len)).await {
            Ok(filled) => filled?,
            Err(_slow) => {
                self.turn = Default::default();
                self.fill(&mut message, len).await?;
            }
        }
        let message = FlightData::decode(Bytes::from(message)).map_err(unreadable)?;
        self.reserve(buffer_bytes(&message).min(MAX_BATCH_BYTES).saturating_sub(len)).await?;
        Ok(Some(message))
    }

    /// Waits until there is memory for the last message to take so many bytes more, as it is unpacked and expanded.
    pub async fn reserve(&mut self, bytes: usize) -> Result<()> {
        let (turn, total) = &mut self.turn;
        *total = total.saturating_add(bytes);
        self.budget.queue.grow(turn, *total).await;
        // Its earlier batches are charged to the stream until an epoch has taken them.
        let checked = Account::current().check_within(bytes, TURN).await;
        // A batch that others keep out may be sent again. One that the worker is too small for would never fit.
        checked.map_err(|error| if *total > memory::limit() / 2 { invalid(error.message) } else { error })
    }

    /// The next message, if it is small and all of it has arrived, and the last one holds none of the budget.
    pub async fn next_if_ready(&mut self) -> Result<Option<FlightData>> {
        if self.turn.0.holds_any() || !self.have_arrived(HEADER_BYTES)? {
            return Ok(None);
        }
        let len = (&self.unread[1..]).get_u32() as usize;
        if len <= FREE_BYTES && self.have_arrived(HEADER_BYTES + len)? { self.next().await } else { Ok(None) }
    }

    /// Whether so many `bytes` can be read without a wait. They come in HTTP/2 frames of 16 KiB at most, which this joins.
    fn have_arrived(&mut self, bytes: usize) -> Result<bool> {
        let (mut frames, mut len) = (vec![self.unread.clone()], self.unread.len());
        while len < bytes
            && let Some(Some(frame)) = self.body.next().now_or_never()
        {
            let frame = frame.map_err(unreadable)?;
            len += frame.len();
            frames.push(frame);
        }
        frames.retain(|frame| !frame.is_empty());
        self.unread = if frames.len() > 1 { frames.concat().into() } else { frames.pop().unwrap_or_default() };
        Ok(len >= bytes)
    }

    /// It is safe to cancel.
    async fn fill(&mut self, bytes: &mut Vec<u8>, len: usize) -> Result<()> {
        while bytes.len() < len {
            if !self.has_more().await? {
                return Err(unreadable("the stream ends inside it"));
            }
            bytes.extend_from_slice(&self.unread.split_to(self.unread.len().min(len - bytes.len())));
        }
        Ok(())
    }

    async fn has_more(&mut self) -> Result<bool> {
        while self.unread.is_empty() {
            let Some(data) = self.body.next().await else { return Ok(false) };
            self.unread = data.map_err(unreadable)?;
        }
        Ok(true)
    }
}

/// The size of the buffers of a message's batch or dictionary, once they are decompressed. It is 0 for any other message.
pub fn buffer_bytes(message: &FlightData) -> usize {
    let header = root_as_message(&message.data_header).ok();
    let batch = header.and_then(|it| it.header_as_record_batch().or_else(|| it.header_as_dictionary_batch()?.data()));
    let Some(batch) = batch else { return 0 };
    let bytes = |buffer: &ipc::Buffer| {
        // A compressed buffer begins with its real length, to which Arrow's reader holds it.
        let start = message.data_body.get(buffer.offset() as usize..).and_then(<[u8]>::first_chunk);
        let start = start.filter(|_| batch.compression().is_some() && buffer.length() > 0);
        (start.map_or(0, |start| i64::from_le_bytes(*start).max(0)) as usize).max(buffer.length() as usize)
    };
    batch.buffers().into_iter().flatten().map(bytes).fold(0, usize::saturating_add)
}

fn unreadable(reason: impl std::fmt::Display) -> seamline_core::Error {
    invalid(format!("unreadable message: {reason}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_message_of_several_frames_is_ready_once_all_have_arrived() {
        let message = FlightData::new().with_data_body(vec![7; 50_000]);
        let encoded = [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat();
        let (sender, frames) = futures::channel::mpsc::unbounded::<Result<Bytes>>();
        let send = |bytes: &[u8]| {
            bytes.chunks(16 << 10).for_each(|frame| sender.unbounded_send(Ok(frame.to_vec().into())).unwrap())
        };
        let body = Body::from_stream(frames);
        let mut messages = Messages::new(StreamBudget::within(1 << 30), body);
        send(&encoded.repeat(3)[..120_000]);
        for _ in 0..2 {
            assert_eq!(messages.next_if_ready().await.unwrap().as_ref(), Some(&message));
        }
        assert_eq!(messages.next_if_ready().await.unwrap(), None);
        send(&encoded.repeat(3)[120_000..]);
        assert_eq!(messages.next_if_ready().await.unwrap(), Some(message));
    }
}
