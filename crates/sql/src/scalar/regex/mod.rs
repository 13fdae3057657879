//! Regular expressions, with PostgreSQL's syntax and choice of match, on the `regex` crate's automata.
//!
//! Of the matches that start first, the longest is taken, or the shortest if the pattern's first quantifier is lazy.
//! Whether a pattern is too complex depends on that pattern alone, and never on the rows that were matched before.

mod alphabet;
mod automaton;
mod groups;
mod parse;

use std::ops::Range;
use std::rc::Rc;

use seamline_core::Result;

use self::alphabet::Alphabet;
use self::automaton::{Automaton, Compiler, Scan};
pub use self::groups::Captures;
use self::groups::{Builder, Division, Traits};
pub use self::parse::Flags;
use crate::value::letters::Ctype;

/// The most bytes of one pattern's automata.
const MAX_AUTOMATA_BYTES: usize = 16 << 20;

/// What is wanted of a match. Each takes more automata than the one before.
#[derive(Clone, Copy, PartialEq)]
pub enum Wanted {
    Existence,
    Range,
    Groups,
}

pub struct Regex {
    leftmost: Automaton,
    /// What finds the start of a match, and then its end.
    ends: Option<[Automaton; 2]>,
    is_lazy: bool,
    division: Division,
    groups: usize,
}

impl Regex {
    pub fn new(pattern: &str, flags: Flags, ctype: Ctype, wanted: Wanted) -> Result<Self> {
        let parse::Parsed { mut branches, groups, has_letters } = parse::parse(pattern, flags, ctype)?;
        let alphabet = (has_letters && ctype == Ctype::Unicode).then(|| Alphabet::substitute(&mut branches));
        let mut compiler = Compiler { room: MAX_AUTOMATA_BYTES, alphabet: alphabet.transpose()?.map(Rc::new) };
        let hir = groups::hir(&branches);
        let mut automaton = |scan| compiler.compile(&hir, scan);
        let leftmost = automaton(Scan::Leftmost)?;
        let ends = match wanted {
            Wanted::Existence => None,
            _ => Some([automaton(Scan::Reverse)?, automaton(Scan::Anchored)?]),
        };
        let division =
            if wanted == Wanted::Groups { Builder(&mut compiler).branches(&branches)? } else { Division::None };
        Ok(Self { leftmost, ends, is_lazy: Traits::of(&branches).is_greedy == Some(false), division, groups })
    }

    pub fn is_match(&mut self, text: &str) -> bool {
        self.leftmost.find(text, 0..text.len(), true).is_some()
    }

    /// The first match that starts at `from` or later, and where to look for the next.
    pub fn find(&mut self, text: &str, from: usize) -> Option<(Range<usize>, usize)> {
        let [reverse, anchored] = self.ends.as_mut().expect("automata for ranges");
        let some_end = self.leftmost.find(text, (from <= text.len()).then_some(from..text.len())?, false)?;
        let start = reverse.find(text, from..some_end, false).expect("the start of a match");
        let end = anchored.find(text, start..text.len(), self.is_lazy).expect("the end of a match");
        Some((start..end, end + if start == end { text[end..].chars().next().map_or(1, char::len_utf8) } else { 0 }))
    }

    /// How a match that was found is divided among the groups.
    pub fn captures(&mut self, text: &str, found: Range<usize>) -> Captures {
        let mut captures = vec![None; self.groups + 1];
        captures[0] = Some(found.clone());
        self.division.divide(text, found, &mut captures);
        captures
    }
}
