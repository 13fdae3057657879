//! The reasons for which a Kafka table stops. Each says how to have it go on, with its views.

use std::ops::Range;

use seamline_core::source::Source;
use seamline_core::{Error, SqlState};

/// Marks an error that stops the table. No client sees it.
pub const STOP: SqlState = SqlState::new("55S00");

const READ_AGAIN: &str = "REFRESH TABLE replaces the table's rows with what the topic has now";
pub const START_ANEW: &str =
    "ALTER TABLE ... SET (start_at = ...) keeps the table's rows, and reads the topic from there";
const SEND_TOMBSTONES: &str = "Send a tombstone for each row that is gone";
const ACCEPT_LOSS: &str = "To accept the loss and go on, run ALTER TABLE ... SET (history = 'partial')";

/// What an error says, with the remedy that this source has.
pub fn reason(error: Error, source: &Source) -> String {
    match source.attached {
        Some(_) if error.message.contains(ACCEPT_LOSS) => error.message.replace(READ_AGAIN, SEND_TOMBSTONES),
        Some(_) => error.message.replace(READ_AGAIN, START_ANEW),
        None => error.message,
    }
}

/// Whether an attached table has stopped because its offsets may be those of other messages now.
pub fn has_lost_its_place(source: &Source) -> bool {
    source.state.failure().is_some_and(|reason| reason.contains(START_ANEW))
}

pub fn other_topic(topic: &str, was: &str, is: Option<&str>) -> Error {
    let is = is.unwrap_or("none");
    STOP.error(format!("topic \"{topic}\" was deleted and made anew: its id was {was}, and is {is}. {READ_AGAIN}"))
}

pub fn other_history(producer: &str, last: u64) -> Error {
    STOP.error(format!(
        "{producer} no longer has the message that was read at offset {last}: it was cut back, or made anew. {READ_AGAIN}"
    ))
}

pub fn unknown_history(producer: &str, last: u64) -> Error {
    STOP.error(format!(
        "{producer} has deleted the message that was read at offset {last}, and its brokers have no topic ids, so the topic \
         may have been made anew. If it never is, run ALTER TABLE ... SET (topic_identity = 'name'). Otherwise {READ_AGAIN}"
    ))
}

pub fn deleted_unread(producer: &str, gone: Range<u64>) -> Error {
    let (first, last) = (gone.start, gone.end - 1);
    STOP.error(format!(
        "the broker deleted the offsets {first} to {last} of {producer} before they were read. {ACCEPT_LOSS}"
    ))
}

pub fn compacted_unread(producer: &str, gone: Range<u64>, retention_ms: i64) -> Error {
    let (first, last) = (gone.start, gone.end - 1);
    STOP.error(format!(
        "{producer} has no messages at the offsets {first} to {last}, and isn't known to have been read to its end \
         within its delete.retention.ms of {retention_ms}, so compaction may have removed deletions. \
         {READ_AGAIN}. {ACCEPT_LOSS}"
    ))
}

pub fn lost_tombstones(topic: &str) -> Error {
    STOP.error(format!(
        "topic \"{topic}\" has no message for some of the table's rows, so compaction may have removed deletions. \
         Check the machines' clocks. {READ_AGAIN}. {ACCEPT_LOSS}"
    ))
}

pub fn too_many_rejects() -> Error {
    STOP.error(
        "it has more rejects than this worker's --memory can keep track of. Correct the options that they name with \
         ALTER TABLE ... SET; or DELETE them, and then set any option",
    )
}
