//! A driver's batch: `Bind` and `Execute` of one text, over and over. The executions that have arrived are taken from the input
//! together, so that the session can run them as one. Their answers are the same as if each had been run by itself.

use std::sync::Arc;

use bytes::Buf;
use pgwire::messages::data::NoData;
use pgwire::messages::extendedquery::BindComplete;
use seamline_core::memory::metered;
use seamline_sql::Type;

use super::Connection;
use super::extended::{Statement, formats};
use super::retry::{Call, Pipelined};
use crate::postgres::wire::Failure;
use crate::session::{Batch, Interrupt, counted};
use crate::value;

/// The most executions that are run together.
const MAX_EXECUTIONS: usize = 4096;

/// The messages of one execution in the portal without a name.
struct Execution<'a> {
    statement: &'a str,
    /// The formats of its parameters, two bytes each.
    codes: &'a [u8],
    values: Vec<Option<&'a [u8]>>,
    /// Whether a `Describe` comes between the other two.
    is_described: bool,
}

impl<'a> Execution<'a> {
    /// The one that `input` begins with, if any, and what follows it.
    fn read(mut input: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let mut bind = message(&mut input, b'B')?.strip_prefix(b"\0")?;
        let name = bind.split_off(..=bind.iter().position(|&byte| byte == 0)?)?;
        let count = |bind: &mut &[u8]| bind.try_get_u16().ok().map(usize::from);
        let codes = count(&mut bind).and_then(|count| bind.split_off(..2 * count))?;
        let values = (0..count(&mut bind)?).map(|_| match bind.try_get_i32().ok()? {
            -1 => Some(None),
            len => bind.split_off(..usize::try_from(len).ok()?).map(Some),
        });
        let values = values.collect::<Option<_>>()?;
        (2 * count(&mut bind)? == bind.len()).then_some(())?;
        let description = message(&mut input, b'D');
        let is_plain =
            description.is_none_or(|it| it == b"P\0") && matches!(message(&mut input, b'E')?, [0, _, _, _, _]);
        let statement = str::from_utf8(&name[..name.len() - 1]).ok().filter(|_| is_plain)?;
        Some((Self { statement, codes, values, is_described: description.is_some() }, input))
    }
}

/// Takes the body of the next message, if that is whole and of this `kind`.
fn message<'a>(input: &mut &'a [u8], kind: u8) -> Option<&'a [u8]> {
    let mut rest = input.strip_prefix(&[kind])?;
    let len = (rest.try_get_u32().ok()? as usize).checked_sub(size_of::<u32>())?;
    let body = rest.split_off(..len)?;
    *input = rest;
    Some(body)
}

impl Connection<'_> {
    /// Takes the executions that the input begins with, if there are several of one write, and all their parameters are valid.
    pub(super) fn buffered_batch(&mut self) -> Option<(Arc<Statement>, Pipelined)> {
        let mut rest = self.wire.unread();
        let mut second = rest;
        b"BDE".iter().for_each(|&kind| _ = message(&mut second, kind));
        second.starts_with(b"B").then_some(())?;
        let (mut parts, mut order, mut described) =
            (Vec::<(&Arc<Statement>, Vec<Execution>)>::new(), Vec::new(), Vec::new());
        while order.len() < MAX_EXECUTIONS
            && let Some((execution, after)) = Execution::read(rest)
        {
            let is_like = |other: &Execution| (other.statement, other.codes) == (execution.statement, execution.codes);
            let part = parts.iter().position(|(_, others)| is_like(&others[0])).unwrap_or(parts.len());
            let Some(statement) =
                parts.get(part).map(|it| it.0).or_else(|| self.prepared.statement(execution.statement).ok())
            else {
                break;
            };
            let text = |statement: &Statement| statement.row_write()?.text_of_plan().cloned();
            if execution.values.len() != statement.parameters.len()
                || part == parts.len()
                    && (text(statement).is_none() || parts.first().is_some_and(|it| text(it.0) != text(statement)))
            {
                break;
            }
            parts.extend((part == parts.len()).then(|| (statement, Vec::new())));
            order.push((part, parts[part].1.len()));
            described.push(execution.is_described);
            parts[part].1.push(execution);
            rest = after;
        }
        let (zone, last) = (order.get(1).map(|_| self.session.settings().zone())?, parts[order.last()?.0].0.clone());
        let decode = |(statement, executions): &(&Arc<Statement>, Vec<Execution>)| {
            let codes = Vec::from_iter(executions[0].codes.as_chunks().0.iter().map(|&code| i16::from_be_bytes(code)));
            let formats = formats(&codes, statement.parameters.len()).ok()?;
            let columns = statement.parameters.iter().zip(formats).enumerate().map(|(index, (&(oid, ty), format))| {
                let values = Vec::from_iter(executions.iter().map(|execution| execution.values[index]));
                (Type::from_oid(oid).is_some() || values.iter().all(Option::is_none)).then_some(())?;
                Some((ty, metered(|| value::read(ty, format, zone, &values)).ok()?.ok()?))
            });
            Some((statement.row_write()?, columns.collect::<Option<_>>()?))
        };
        let batch = Batch { parts: parts.iter().map(decode).collect::<Option<_>>()?, order };
        let taken = self.wire.unread().len() - rest.len();
        self.wire.skip(taken);
        Some((last, Pipelined { batch: batch.into(), described: described.into() }))
    }

    pub(super) async fn execute_batch(&mut self, last: Arc<Statement>, pipelined: Pipelined) -> Result<(), Failure> {
        self.prepared.note_execution(last, self.session.savepoints_made());
        self.begin_answer(pipelined.described[0]);
        self.begin_call();
        let (answer, is_last) = (self.wire.output.len(), self.wire.is_sync_next());
        if self.start_together(&pipelined, &self.interrupt()).await? {
            self.end_call(Call { together: Some(pipelined.clone()), ..pipelined.call(0, false) }, answer);
            return Ok(());
        }
        for (index, &is_described) in pipelined.described.iter().enumerate() {
            if index > 0 {
                self.begin_answer(is_described);
            }
            let call = pipelined.call(index, is_last && index + 1 == pipelined.described.len());
            self.run(call, usize::MAX, &self.interrupt()).await?;
        }
        Ok(())
    }

    /// Runs a batch again, in another attempt at its transaction.
    pub(super) async fn repeat_batch(&mut self, pipelined: &Pipelined) -> Result<(), Failure> {
        if self.start_together(pipelined, &self.interrupt()).await? {
            return Ok(());
        }
        for (index, &is_described) in pipelined.described.iter().enumerate() {
            if index > 0 {
                self.begin_answer(is_described);
            }
            self.start(&pipelined.call(index, false), &self.interrupt()).await?;
        }
        Ok(())
    }

    /// Runs and completes all executions, or else none. The answer to the first has been begun.
    async fn start_together(
        &mut self,
        Pipelined { batch, described }: &Pipelined,
        interrupt: &Interrupt,
    ) -> Result<bool, Failure> {
        let Some(counts) = self.wire.unless_closed(self.session.execute_batch(batch, interrupt)).await?? else {
            return Ok(false);
        };
        let tags = [0, 1].map(|rows| counted(batch.parts[0].0.tag(), rows));
        for (index, has_written) in counts.into_iter().enumerate() {
            if index > 0 {
                self.begin_answer(described[index]);
            }
            self.complete(tags[usize::from(has_written)].clone());
        }
        Ok(true)
    }

    /// Answers the messages before an `Execute`.
    fn begin_answer(&mut self, is_described: bool) {
        self.wire.send(BindComplete::new());
        if is_described {
            self.wire.send(NoData::new());
        }
    }
}
