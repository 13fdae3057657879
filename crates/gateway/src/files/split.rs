//! Cuts files into pieces that can be read side by side.
//!
//! A newline in CSV ends a record unless it is quoted, which only the bytes before it can tell. So the pieces of a large file are
//! first [surveyed](Survey), also side by side, and then moved to the records' bounds.

use std::ops::Range;

use seamline_core::Result;
use serde::{Deserialize, Serialize};

use super::external::{File, OpenFile};

/// How many tasks each reader gets, so that all finish at about the same time.
const TASKS_PER_READER: u64 = 3;
/// The least bytes of files in a task. Each ends by waiting for a commit.
const MIN_TASK_BYTES: u64 = 1 << 20;
const MAX_TASK_PIECES: usize = 1024;
const SURVEY_READ_BYTES: u64 = 2 << 20;

/// Some bytes of a file. Of Parquet it has a like share of the row groups.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub file: File,
    pub bytes: Range<u64>,
    /// Of CSV, how many records precede it.
    pub lines_before: usize,
}

impl Piece {
    pub fn whole(file: File) -> Self {
        Self { bytes: 0..file.bytes, file, lines_before: 0 }
    }
}

/// The size of a load's tasks.
#[derive(Clone, Copy)]
pub struct Split {
    task_bytes: u64,
}

impl Split {
    pub fn new(files: &[File], readers: usize) -> Self {
        let bytes: u64 = files.iter().map(|file| file.bytes).sum();
        Self { task_bytes: bytes.div_ceil(TASKS_PER_READER * readers as u64).max(MIN_TASK_BYTES) }
    }

    /// Cuts a file anywhere, into equal pieces that fit a task.
    pub fn cut(self, file: &File) -> Vec<Piece> {
        let count = file.bytes.div_ceil(self.task_bytes).max(1);
        let bound = |index| (u128::from(file.bytes) * u128::from(index) / u128::from(count)) as u64;
        (0..count).map(|index| Piece { bytes: bound(index)..bound(index + 1), ..Piece::whole(file.clone()) }).collect()
    }

    /// Gathers small pieces into tasks.
    pub fn group(self, pieces: Vec<Piece>) -> Vec<Vec<Piece>> {
        let (mut tasks, mut left) = (Vec::<Vec<Piece>>::new(), 0);
        for piece in pieces {
            let bytes = piece.bytes.end - piece.bytes.start;
            match tasks.last_mut().filter(|task| bytes <= left && task.len() < MAX_TASK_PIECES) {
                Some(task) => task.push(piece),
                None => {
                    tasks.push(vec![piece]);
                    left = self.task_bytes;
                }
            }
            left = left.saturating_sub(bytes);
        }
        tasks
    }

    /// Has each of the pieces of some whole CSV files begin with a record.
    pub fn align(surveyed: impl IntoIterator<Item = (Piece, Survey)>) -> Vec<Piece> {
        let (mut aligned, mut is_quoted, mut lines) = (Vec::<Piece>::new(), false, 0);
        for (piece, survey) in surveyed {
            if piece.bytes.start == 0 {
                (is_quoted, lines) = (false, 0);
                aligned.push(Piece::whole(piece.file));
            } else if let Some(start) = survey.after_first[usize::from(is_quoted)] {
                aligned.last_mut().expect("its file's first piece").bytes.end = start;
                aligned.push(Piece { bytes: start..piece.file.bytes, lines_before: lines + 1, ..piece });
            }
            lines += survey.newlines[usize::from(is_quoted)];
            is_quoted ^= survey.has_odd_quotes;
        }
        aligned
    }
}

/// The newlines in a piece of CSV: those after an even number of its quotes, and those after an odd one.
#[derive(Default, Serialize, Deserialize)]
pub struct Survey {
    newlines: [usize; 2],
    /// The place in the file that follows the first of each.
    after_first: [Option<u64>; 2],
    has_odd_quotes: bool,
}

impl Survey {
    pub fn of(file: &OpenFile, bytes: Range<u64>, quote: u8) -> Result<Self> {
        let mut survey = Self::default();
        for start in bytes.clone().step_by(SURVEY_READ_BYTES as usize) {
            let text = file.read(start..bytes.end.min(start + SURVEY_READ_BYTES))?;
            for at in memchr::memchr2_iter(quote, b'\n', &text) {
                if text[at] == quote {
                    survey.has_odd_quotes ^= true;
                } else {
                    survey.newlines[usize::from(survey.has_odd_quotes)] += 1;
                    survey.after_first[usize::from(survey.has_odd_quotes)].get_or_insert(start + at as u64 + 1);
                }
            }
        }
        Ok(survey)
    }
}
