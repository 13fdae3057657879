//! A pattern's alphabet: one symbol for each set of characters that the pattern can't tell apart.
//!
//! Unicode's letters are some 700 ranges. As an automaton over UTF-8 they take tens of kilobytes for each `\w`, and a DFA can't
//! find the boundaries of their words. So a pattern with such classes is compiled over symbols, and the text is translated as
//! it is scanned. `\ycafé\y` has six: `c`, `a`, `f`, `é`, any other character of a word, and any other character.
//!
//! A symbol is itself a character. The automaton's anchors know only ASCII, so a set of a word's characters gets an ASCII letter,
//! digit or `_`, and the newline stays itself.

use std::collections::HashMap;

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind};
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::parse::{Atom, Branches, too_complex};
use crate::value::letters::{Ctype, range};

pub struct Alphabet {
    /// The first character of each run of characters with one symbol, in order.
    starts: Vec<char>,
    /// The symbol of each run.
    symbols: Vec<char>,
    /// The symbol of each ASCII character.
    of_ascii: Vec<char>,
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
        let alphabet = Self::of(&classes, has_word_anchor)?;
        for atom in atoms {
            let Some(class) = members(atom) else { continue };
            let symbols = runs(&alphabet.starts, &class).map(|run| alphabet.symbols[run]);
            *atom = Hir::class(Class::Unicode(ClassUnicode::new(symbols.map(|it| ClassUnicodeRange::new(it, it)))));
        }
        Ok(alphabet)
    }

    /// The alphabet that tells these classes apart. The first is the newline, and the second the characters of words.
    fn of(classes: &[ClassUnicode], has_word_anchor: bool) -> Result<Self> {
        let bounds = |it: &ClassUnicodeRange| [Some(it.start()), (it.end()..=char::MAX).nth(1)];
        let mut starts = Vec::from_iter(classes.iter().flat_map(ClassUnicode::iter).flat_map(bounds).flatten());
        starts.push('\0');
        starts.sort();
        starts.dedup();
        let mut memberships = vec![Vec::new(); starts.len()];
        for (index, class) in classes.iter().enumerate() {
            runs(&starts, class).for_each(|run| memberships[run].push(index));
        }
        let is_word = |c: &char| has_word_anchor && (c.is_ascii_alphanumeric() || *c == '_');
        let mut for_words = ('0'..='z').filter(is_word);
        let mut for_others = ('\0'..=char::MAX).filter(|c| *c != '\n' && !is_word(c));
        let mut known = HashMap::new();
        let symbol = |membership: Vec<usize>| {
            let first = membership.first().copied();
            let symbol = known.entry(membership).or_insert_with(|| match first {
                Some(0) => Some('\n'),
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
    pub fn symbol(&self, c: char) -> char {
        self.of_ascii.get(c as usize).copied().unwrap_or_else(|| self.symbols[run_of(&self.starts, c)])
    }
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
