//! The history as files, so that other systems can be timed on the very same rows.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;
use arrow::ipc::writer::FileWriter;
use rayon::prelude::*;

use crate::workload::{Table, View, Workload};

const FILE_ROWS: u64 = 1 << 20;

/// Writes each table as Arrow IPC files in a folder of its name, and the statements that create `views` as `views.sql`.
pub(crate) fn export(workload: &Workload, views: &[View], dir: &Path) -> Result<()> {
    for table in Table::ALL {
        let (folder, rows) = (dir.join(table.name()), workload.history(table));
        fs::create_dir_all(&folder)?;
        (0..rows.div_ceil(FILE_ROWS)).into_par_iter().try_for_each(|part| {
            let mut batch = workload.history_batch(table, part * FILE_ROWS..rows.min((part + 1) * FILE_ROWS));
            batch.remove_column(batch.schema().index_of("_delete")?);
            let file = File::create_new(folder.join(format!("{part:05}.arrow")))?;
            let mut writer = FileWriter::try_new_buffered(file, &batch.schema())?;
            writer.write(&batch)?;
            anyhow::Ok(writer.finish()?)
        })?;
    }
    let statements: String = views.iter().map(|view| workload.variant.rewrite(&view.sql) + ";\n").collect();
    Ok(fs::write(dir.join("views.sql"), statements)?)
}
