//! A pattern's alphabet: one symbol for each set of characters that the pattern can't tell apart.
//!
//! Unicode's letters are some 700 ranges. As an automaton over UTF-8 they take tens of kilobytes for each `\w`, and a DFA can't
//! find the boundaries of their words. So a pattern with such classes is compiled over symbols, and the text is translated as
//! it is scanned. `\ycafé\y` has six: `c`, `a`, `f`, `é`, any other character of a word, and any other character.
//!
//! A symbol is a few bytes. The automaton's anchors know only ASCII, so the symbols of a word's characters are ASCII letters, and
//! the newline stays itself.

use std::collections::{BTreeSet, HashMap};

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind};
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::parse::{Atom, Branches, too_complex};
use crate::value::letters::{Ctype, range};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Symbol {
    /// A capital letter and a small one, so that no match can begin between them.
    InWord(u8, u8),
    /// The UTF-8 of a character that is not an ASCII letter, a digit or `_`.
    Other(char),
}

impl Symbol {
    #[inline]
    pub fn bytes(self, buffer: &mut [u8; 4]) -> &mut [u8] {
        let length = match self {
            Self::InWord(first, second) => {
                *buffer = [first, second, 0, 0];
                2
            }
            Self::Other(c) => c.encode_utf8(buffer).len(),
        };
        &mut buffer[..length]
    }
}

pub struct Alphabet {
    /// The first character of each run of characters with one symbol, in order.
    starts: Vec<char>,
    /// The symbol of each run.
    symbols: Vec<Symbol>,
    /// The symbol of each ASCII character.
    of_ascii: Vec<Symbol>,
}

impl Alphabet {
    /// Finds the alphabet of a pattern in `C.utf8`, and rewrites the pattern's atoms in its symbols.
    pub fn substitute(branches: &mut Branches) -> Result<Self> {
        let mut atoms = Vec::new();
        collect_atoms(branches, &mut atoms);
        let has_word_anchor = atoms.iter().any(|atom| atom.properties().look_set().contains_word());
        let words =
            if has_word_anchor { Ctype::Unicode.class("word").expect("a class") } else { ClassUnicode::empty() };
        let mut classes = vec![range('\n', '\n'), words];
        for class in atoms.iter().filter_map(|atom| members(atom)) {
            checkpoint(classes.len());
            if !classes.contains(&class) {
                classes.push(class);
            }
        }
        let alphabet = Self::of(&classes)?;
        for atom in atoms {
            let Some(class) = members(atom) else { continue };
            *atom = any_of(runs(&alphabet.starts, &class).map(|run| alphabet.symbols[run]).collect());
        }
        Ok(alphabet)
    }

    /// The alphabet that tells these classes apart. The first is the newline, and the second the characters of words.
    fn of(classes: &[ClassUnicode]) -> Result<Self> {
        let bounds = |it: &ClassUnicodeRange| [Some(it.start()), (it.end()..=char::MAX).nth(1)];
        let mut starts = Vec::from_iter(classes.iter().flat_map(ClassUnicode::iter).flat_map(bounds).flatten());
        starts.push('\0');
        starts.sort();
        starts.dedup();
        let mut memberships = vec![Vec::new(); starts.len()];
        for (index, class) in classes.iter().enumerate() {
            runs(&starts, class).for_each(|run| memberships[run].push(index));
        }
        let mut for_words =
            (b'A'..=b'Z').flat_map(|first| (b'a'..=b'z').map(move |second| Symbol::InWord(first, second)));
        let is_free = |c: &char| !c.is_ascii_alphanumeric() && !matches!(c, '\n' | '_');
        let mut for_others = ('\0'..=char::MAX).filter(is_free).map(Symbol::Other);
        let mut known = HashMap::new();
        let symbol = |membership: Vec<usize>| {
            let first = membership.first().copied();
            let symbol = known.entry(membership).or_insert_with(|| match first {
                Some(0) => Some(Symbol::Other('\n')),
                Some(1) => for_words.next(),
                _ => for_others.next(),
            });
            symbol.ok_or_else(too_complex)
        };
        let symbols: Vec<_> = memberships.into_iter().map(symbol).collect::<Result<_>>()?;
        let of_ascii = ('\0'..='\x7f').map(|c| symbols[run_of(&starts, c)]).collect();
        Ok(Self { starts, symbols, of_ascii })
    }

    #[inline]
    pub fn symbol(&self, c: char) -> Symbol {
        self.of_ascii.get(c as usize).copied().unwrap_or_else(|| self.symbols[run_of(&self.starts, c)])
    }
}

/// The expression that matches any one of these symbols.
fn any_of(symbols: BTreeSet<Symbol>) -> Hir {
    let (mut branches, mut others) = (Vec::new(), Vec::new());
    for symbol in symbols {
        match symbol {
            Symbol::InWord(first, second) => branches.push(Hir::literal([first, second])),
            Symbol::Other(c) => others.push(ClassUnicodeRange::new(c, c)),
        }
    }
    branches.push(Hir::class(Class::Unicode(ClassUnicode::new(others))));
    Hir::alternation(branches)
}

fn run_of(starts: &[char], c: char) -> usize {
    starts.partition_point(|&start| start <= c) - 1
}

/// The indices of the runs that make up a class.
fn runs(starts: &[char], class: &ClassUnicode) -> impl Iterator<Item = usize> {
    class.iter().flat_map(|it| run_of(starts, it.start())..=run_of(starts, it.end())).inspect(|_| checkpoint(1))
}

/// The characters that an atom matches, unless it is an anchor or matches none.
fn members(atom: &Hir) -> Option<ClassUnicode> {
    match atom.kind() {
        HirKind::Class(Class::Unicode(class)) => Some(class.clone()),
        HirKind::Literal(literal) => str::from_utf8(&literal.0).ok()?.chars().next().map(|c| range(c, c)),
        _ => None,
    }
}

fn collect_atoms<'a>(branches: &'a mut Branches, atoms: &mut Vec<&'a mut Hir>) {
    for piece in branches.iter_mut().flatten() {
        match &mut piece.atom {
            Atom::Simple(hir) => atoms.push(hir),
            Atom::Group(_, branches) => collect_atoms(branches, atoms),
        }
    }
}
