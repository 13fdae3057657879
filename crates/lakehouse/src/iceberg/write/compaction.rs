//! Which data files a commit rewrites.
//!
//! A file is rewritten once a third of its rows are deleted, so a reader reads at most 1.5 times the live rows, and a delete costs at
//! most two rewritten rows. Small files are merged by size tiers, as in an LSM tree: a row is rewritten once for each tier.

use std::collections::BTreeMap;

use seamline_core::memory;

/// How many small files of one tier are merged, and the ratio of two tiers' sizes.
const FAN_IN: u64 = 4;

/// When a data file is full. It is held in memory while it is written or read.
#[derive(Clone, Copy)]
pub struct FileSize {
    pub bytes: u64,
    /// So many that their keys' hashes take as many bytes.
    pub rows: u64,
}

/// What is known of a data file.
pub struct Fill {
    pub bytes: u64,
    pub rows: u64,
    pub deleted: u64,
}

impl FileSize {
    /// A 128th of `--memory`, from 2 to 128 MiB.
    pub fn of_this_worker() -> Self {
        let bytes = (memory::limit() as u64 / 128).clamp(2 << 20, 128 << 20);
        Self { bytes, rows: bytes / 8 }
    }

    /// For each file, whether its live rows go into a new one.
    pub fn choose(self, files: &[Fill]) -> Vec<bool> {
        let mut chosen = Vec::from_iter(files.iter().map(|file| 3 * file.deleted >= file.rows));
        let mut tiers = BTreeMap::<u32, Vec<usize>>::new();
        for (index, file) in files.iter().enumerate() {
            if !chosen[index] && file.bytes < self.bytes / 2 && file.rows < self.rows / 2 {
                tiers.entry(file.rows.ilog(FAN_IN)).or_default().push(index);
            }
        }
        tiers.into_values().filter(|tier| tier.len() as u64 >= FAN_IN).flatten().for_each(|it| chosen[it] = true);
        chosen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: FileSize = FileSize { bytes: 1 << 30, rows: 1 << 27 };

    #[test]
    fn appends_leave_few_files_and_rewrite_each_row_a_few_times() {
        let (mut files, mut rewritten, commits) = (Vec::new(), 0, 10_000);
        for _ in 0..commits {
            let mut chosen = SIZE.choose(&files).into_iter();
            let merged: u64 = files.extract_if(.., |_| chosen.next().unwrap()).map(|it| it.rows).sum();
            files.push(Fill { bytes: merged + 10, rows: merged + 10, deleted: 0 });
            rewritten += merged;
            assert!(files.len() <= 24);
        }
        assert!(rewritten <= 7 * 10 * commits, "{rewritten}");
    }

    #[test]
    fn a_full_file_is_rewritten_only_for_its_deletes() {
        let files = [0, 0, 0, 0, 99, 100, 300].map(|deleted| Fill { bytes: SIZE.bytes, rows: 300, deleted });
        assert_eq!(SIZE.choose(&files), [false, false, false, false, false, true, true]);
    }
}
