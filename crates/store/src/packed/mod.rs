//! One column's values, bit-packed so that any one of them is read in place. Blocks are made of these.

mod dictionary;
mod grid;
mod integers;
pub(crate) mod narrow;
mod places;
mod strings;

pub(crate) use dictionary::{Dictionary, Prefix};
pub(crate) use grid::{Grid, extremes};
pub(crate) use integers::{Integers, Plane, prefetch};
pub(crate) use places::{FEW_ROWS, Places};
pub(crate) use strings::{StringPlanes, Strings};
