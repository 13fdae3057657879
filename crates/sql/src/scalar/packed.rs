//! A map from texts to texts, packed into one literal and searched there. Unlike the list of an `IN`, it costs a batch of rows
//! nothing to prepare, however large it is.
//!
//! The literal starts with the offsets of each key, of each value and of the end, in hexadecimal. The entries follow, in order.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fmt::Write;

const OFFSET_DIGITS: usize = 8;

pub fn pack(map: BTreeMap<&str, &str>) -> String {
    let texts = || map.iter().flat_map(|(key, value)| [*key, *value]);
    let (mut packed, mut offset) = (String::new(), (2 * map.len() + 1) * OFFSET_DIGITS);
    for text in texts().chain([""]) {
        write!(packed, "{offset:0OFFSET_DIGITS$x}").expect("a string takes anything");
        offset += text.len();
    }
    packed.extend(texts());
    packed
}

pub fn get<'a>(packed: &'a str, key: &str) -> Option<&'a str> {
    let offset =
        |index: usize| usize::from_str_radix(packed.get(index * OFFSET_DIGITS..)?.get(..OFFSET_DIGITS)?, 16).ok();
    let text = |index: usize| packed.get(offset(index)?..offset(index + 1)?);
    let mut entries = 0..offset(0)? / OFFSET_DIGITS / 2;
    while !entries.is_empty() {
        let middle = entries.start.midpoint(entries.end);
        match text(2 * middle)?.cmp(key) {
            Ordering::Less => entries.start = middle + 1,
            Ordering::Equal => return text(2 * middle + 1),
            Ordering::Greater => entries.end = middle,
        }
    }
    None
}
