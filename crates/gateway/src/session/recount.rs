//! Correcting the count of a bulk statement whose answer still waits in the output at the commit.
//!
//! Its client has been told nothing, so the statement may as well take the rows that match then.

use parking_lot::Mutex;

/// A place in a connection's output.
#[derive(Clone, Copy)]
pub struct Place {
    /// How often the output had been sent.
    pub flushes: u64,
    pub offset: usize,
}

/// What a session and its connection share, even while a statement runs.
#[derive(Default)]
pub struct Recounts {
    end: Mutex<Option<Place>>,
    corrections: Mutex<Vec<(usize, i64)>>,
}

impl Recounts {
    /// Notes where the next answer will begin; or that the output may be sent at any moment.
    pub fn set_end(&self, end: Option<Place>) {
        *self.end.lock() = end;
    }

    pub(super) fn end(&self) -> Option<Place> {
        *self.end.lock()
    }

    /// Has so many `rows` added to the count in an `answer`.
    pub(super) fn correct(&self, answer: Place, rows: i64) {
        self.corrections.lock().extend((rows != 0).then_some((answer.offset, rows)));
    }

    /// A command's `tag` with so many more `rows`.
    pub fn corrected(tag: &str, rows: i64) -> String {
        let (verb, told) = tag.split_once(' ').expect("a tag with a count");
        format!("{verb} {}", told.parse::<i64>().expect("a count") + rows)
    }

    /// The offset of each answer that is to be corrected, from the last, with the rows to add.
    pub fn take(&self) -> Vec<(usize, i64)> {
        let mut corrections = std::mem::take(&mut *self.corrections.lock());
        corrections.sort_by(|one, other| other.cmp(one));
        corrections
    }
}
