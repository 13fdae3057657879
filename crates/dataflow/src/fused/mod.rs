//! One operator for the flows of many views that read the same rows: multi-query optimization, within an epoch.
//!
//! ```text
//!                          +-- test, test, ... --> group by one key --> sums of each --> bundles
//!   changes --> [joins] ---+
//!                          +-- test, test, ... --> group by another --> sums of each --> bundles
//! ```
//!
//! Each flow is put into a normal form, its [`shape`]. Flows with one [`source`] are *fused*: their joins run once, each distinct
//! expression is computed once ([`values`]), and a view's filter is a bitmap over the shared rows. [`sinks`] with one key share
//! its hashing, sorting and shipping, as a [`Bundle`](seamline_store::Bundle).
//!
//! > **Invariant.** Fused flows add to each arrangement just what they would have added one by one.
//!
//! Nothing about fusion is stored, and each view keeps its own state. So a worker decides anew in each epoch, and by itself, which
//! flows take part; and on any trouble it drops the fused output and runs them apart.

mod plan;
mod shape;
mod sinks;
mod source;
mod values;

pub(crate) use self::plan::Fused;
pub(crate) use self::sinks::{Bundled, Share, Unfit};
