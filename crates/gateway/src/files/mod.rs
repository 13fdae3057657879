//! The files that `COPY` reads, from a bucket or a folder.
//!
//! A session [lists](external) them and [cuts](split) them into pieces. Each worker is given [tasks](task) of some pieces, which it
//! [decodes](reader) and writes to a staging table.

mod convert;
mod external;
mod pages;
mod parquet;
mod pattern;
mod reader;
mod split;
mod task;
mod text;

pub use self::external::{External, File};
pub use self::reader::{Plan, Reader};
pub use self::split::{Piece, Split};
pub use self::task::{Files, Task};
