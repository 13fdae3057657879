//! SQL, as PostgreSQL means it.
//!
//! ```text
//! text --parse--> syntax --bind--> rel --+--> the plan of a view, which the engine maintains
//!                                        +--> a read, which DataFusion runs at one epoch
//! ```
//!
//! PostgreSQL's rules live in three places: `value` has the types, `scalar` the functions, and `bind` chooses among
//! them. Whatever is not written there is refused by name, so no other system's idea of SQL can leak into an answer.

mod bind;
mod effect;
mod error;
mod introspect;
mod parse;
mod parsed;
mod read;
mod rel;
mod scalar;
mod statement;
mod statistics;
mod value;

pub use bind::{Context, bind_again, expired_rows};
pub use effect::Effect;
pub use introspect::pg_catalog::dump::is_restoring;
pub use introspect::pg_catalog::load_pg_catalog;
pub use introspect::sources::{Rejected, rejected, unreadable};
pub use introspect::system::lag_seconds;
pub use parse::{Control, TransactionMode};
pub use parsed::{Description, Parsed, SHORT_TEXT_BYTES, error_check, parse, verification_of};
pub use read::{Effort, Field, LookupPlan, Query, limit_reads, move_long_reads};
pub use scalar::SqlCompiler;
pub use statement::batch::RowWrites;
pub use statement::claim::Claim;
pub use statement::explain::Explain;
pub use statement::lake_table::{LakeCatalog, LakeTable};
pub use statement::returning::Returning;
pub use statement::serial::Serials;
pub use statement::verify::Verification;
pub use statement::write::{
    CopyEncoding, CopyFiles, CopyFormat, CopyIn, CopyStyle, Evaluated, FileOptions, Insertion, Mutation, Target,
};
pub use statement::{Statement, Subscription};
pub use statistics::Statistics;
pub use value::array::quote as push_array_element;
pub use value::json::jsonb_of_nested;
pub use value::zone::Zone;
pub use value::{Element, Foreign, Interval, Lists, Object, Type, key as comparison_key, parse_char, print_char};
