//! Running a transaction again after a conflict, without its client.
//!
//! A transaction fails with `40001` if what its client was told no longer holds. But the answers to a string or a pipeline wait in
//! the output until the request ends. If none has been sent since the transaction's first change, the client has been told
//! nothing. Its statements are then run again, and their new answers take the place of the old.

use std::ops::Range;
use std::sync::Arc;

use bytes::Buf;
use pgwire::messages::response::{CommandComplete, MESSAGE_TYPE_BYTE_COMMAND_COMPLETE};
use seamline_core::SqlState;
use seamline_sql::{Field, Parsed};

use super::Connection;
use crate::postgres::wire::{Failure, Wire};
use crate::session::{Batch, Block, Parameter, Recounts, Restart};
use crate::value::Format;

/// The most bytes of statements and parameters that are kept for another attempt.
const MAX_KEPT_BYTES: usize = 4 << 20;
/// A syntax tree takes 160 times its text.
const SYNTAX_BYTES_PER_BYTE_OF_SQL: usize = 160;

/// One execution of a statement.
#[derive(Clone)]
pub struct Call {
    pub statement: Parsed,
    pub parameters: Vec<Parameter>,
    /// In the extended protocol, the columns that have been described to the client, and the format of each.
    pub described: Option<(Vec<Field>, Vec<Format>)>,
    /// Whether it is known to be the last before a `FLUSH` or the end of its request.
    pub is_last: bool,
    /// The batch that it stands for, as the first of that.
    pub together: Option<Pipelined>,
}

/// A batch, as its client has sent it.
#[derive(Clone)]
pub struct Pipelined {
    pub batch: Arc<Batch>,
    /// For each execution, whether its portal was described.
    pub described: Arc<[bool]>,
}

impl Pipelined {
    /// The execution with this index.
    pub fn call(&self, index: usize, is_last: bool) -> Call {
        let (statement, parameters) = self.batch.execution(self.batch.order[index]);
        Call { statement, parameters, described: Some(Default::default()), is_last, together: None }
    }
}

/// The statements since a transaction last held no changes.
pub struct Attempt {
    start: Restart,
    /// How often the output had been sent by then.
    flushes: u64,
    /// Each with the place of its answer in the output.
    calls: Vec<(Call, Range<usize>)>,
    bytes: usize,
}

impl Connection<'_> {
    /// Must be called before a statement starts.
    pub(super) fn begin_call(&mut self) {
        if let Some(start) = self.session.restart_point() {
            self.attempt = Some(Attempt { start, flushes: self.wire.flushes, calls: Vec::new(), bytes: 0 });
        }
    }

    /// Keeps a statement whose whole answer is in the output, from `answer` on.
    pub(super) fn end_call(&mut self, call: Call, answer: usize) {
        let Some(attempt) = &mut self.attempt else { return };
        let text_bytes = attempt.calls.last().map_or(0, |(last, _)| call.statement.text_bytes_beside(&last.statement));
        let batched = call.together.iter().flat_map(|it| &it.batch.parts).flat_map(|(_, parameters)| parameters);
        attempt.bytes += text_bytes * SYNTAX_BYTES_PER_BYTE_OF_SQL
            + call.parameters.iter().chain(batched).map(|(_, value)| value.get_array_memory_size()).sum::<usize>();
        let is_repeatable = Restart::undoes(&call.statement);
        attempt.calls.push((call, answer..self.wire.output.len()));
        if !is_repeatable || attempt.bytes > MAX_KEPT_BYTES || attempt.flushes != self.wire.flushes {
            self.attempt = None;
        }
    }

    /// Where in the output the answers to several pipelined statements begin, if they all still wait there.
    pub(super) fn unsent_pipeline(&self) -> Option<usize> {
        match &self.attempt.as_ref().filter(|attempt| attempt.flushes == self.wire.flushes)?.calls[..] {
            [(Call { described: Some(_), .. }, answer), _, ..] | [(Call { together: Some(_), .. }, answer)] => {
                Some(answer.start)
            }
            _ => None,
        }
    }

    /// After a `failure`, brings the transaction back to where it was before the step that failed; or else returns an error.
    pub(super) async fn retry(&mut self, mut failure: Failure) -> Result<(), Failure> {
        let Some(mut attempt) = self.attempt.take().filter(|attempt| !attempt.calls.is_empty()) else {
            return Err(failure);
        };
        // A statement that has proved to be alone in its commit can go to the rows' owners as it is, where nothing overtakes it.
        if let [(call, _)] = &mut attempt.calls[..] {
            call.is_last |= attempt.start.block == Block::Outside && self.session.restart_point().is_some();
        }
        while attempt.flushes == self.wire.flushes
            && matches!(&failure, Failure::Statement(error, _) if self.session.restart(error, &mut attempt.start))
        {
            let old = self.wire.output.split();
            match self.repeat(&attempt.calls, &old).await {
                Ok(calls) => {
                    self.attempt = Some(Attempt { calls, ..attempt });
                    return Ok(());
                }
                Err(Failure::Statement(error, place))
                    if error.state == SqlState::CONFLICT && attempt.flushes == self.wire.flushes =>
                {
                    (self.wire.output, failure) = (old, Failure::Statement(error, place));
                }
                Err(other) => return Err(other),
            }
        }
        Err(failure)
    }

    /// Runs `calls` again. The messages between their answers in the `old` output are kept.
    async fn repeat(
        &mut self,
        calls: &[(Call, Range<usize>)],
        old: &[u8],
    ) -> Result<Vec<(Call, Range<usize>)>, Failure> {
        let (mut repeated, mut copied) = (Vec::new(), 0);
        for (call, answer) in calls {
            self.wire.output.extend_from_slice(&old[copied..answer.start]);
            let (start, interrupt) = (self.wire.output.len(), self.interrupt());
            if let Some(batch) = &call.together {
                self.repeat_batch(batch).await?;
            } else if let Some(mut rows) = self.start(call, &interrupt).await? {
                self.send_rows(call, &mut rows, usize::MAX, &interrupt).await?;
            }
            repeated.push((call.clone(), start..self.wire.output.len()));
            copied = answer.end;
        }
        self.wire.output.extend_from_slice(&old[copied..]);
        Ok(repeated)
    }
}

/// Gives the answers of bulk statements the counts that they have been committed with. That moves later answers, so all are then sent.
pub(super) async fn correct_counts(wire: &mut Wire, recounts: &Recounts) -> Result<(), Failure> {
    let corrections = recounts.take();
    for &(mut start, rows) in &corrections {
        let end_of = |start: usize| start + 1 + (&wire.output[start + 1..]).get_u32() as usize;
        while wire.output[start] != MESSAGE_TYPE_BYTE_COMMAND_COMPLETE {
            start = end_of(start);
        }
        let end = end_of(start);
        let old = String::from_utf8_lossy(&wire.output[start + 1 + size_of::<u32>()..end - 1]);
        let tag = Recounts::corrected(&old, rows);
        let later = wire.output.split_off(end);
        wire.output.truncate(start);
        wire.send(CommandComplete::new(tag));
        wire.output.extend_from_slice(&later);
    }
    if corrections.is_empty() { Ok(()) } else { wire.flush().await }
}
