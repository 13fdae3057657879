//! The files that `COPY` reads and writes, in a bucket or a folder.
//!
//! A session [lists](external) them, or asks a Delta Lake or Iceberg [table] for them, and [cuts](split) them into pieces. Each worker is given [tasks](task) of some pieces, which it
//! [decodes](reader) and writes to a staging table.

mod annotated;
mod calendar;
mod convert;
mod export;
mod external;
mod forms;
mod int96;
mod lakehouse;
mod markers;
mod names;
mod new_file;
mod no_overwrite;
mod pages;
mod parquet;
mod pattern;
mod reader;
mod row_group;
mod sources;
mod spark_commits;
mod split;
mod table;
mod table_storage;
mod task;
mod text;
mod urls;
mod warehouse;

pub use self::export::Encoder;
pub use self::external::{External, File};
pub use self::lakehouse::list_plain_files;
pub use self::new_file::NewFile;
pub use self::reader::{Plan, Reader};
pub use self::split::{Piece, Split};
pub use self::table::TableFiles;
pub use self::task::{Files, Task};
