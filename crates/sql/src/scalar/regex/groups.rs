//! Which part of a match each group captures, by PostgreSQL's rules.
//!
//! The match is divided from the top down. In a sequence, the earlier part takes the longest share (or, if it is lazy,
//! the shortest) with which the rest still matches. Of alternatives, the first that matches is taken. A repeated group
//! captures its last repetition.

use std::ops::Range;

use recursive::recursive;
use regex_syntax::hir::{Hir, Repetition};
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::automaton::{Automaton, Compiler, Scan};
use super::parse::{Atom, Branches, Piece};

/// The range of the whole match, and then of each group.
pub type Captures = Vec<Option<Range<usize>>>;

/// What a part of a pattern has in it.
#[derive(Clone, Copy, Default)]
pub struct Traits {
    /// The preference of its first quantifier that has one. Alternatives prefer the longest.
    pub is_greedy: Option<bool>,
    has_greedy: bool,
    has_lazy: bool,
    has_groups: bool,
}

impl Traits {
    fn preferring(is_greedy: Option<bool>) -> Self {
        Self { is_greedy, has_greedy: is_greedy == Some(true), has_lazy: is_greedy == Some(false), has_groups: false }
    }

    fn then(self, next: Self) -> Self {
        Self {
            is_greedy: self.is_greedy.or(next.is_greedy),
            has_greedy: self.has_greedy || next.has_greedy,
            has_lazy: self.has_lazy || next.has_lazy,
            has_groups: self.has_groups || next.has_groups,
        }
    }

    pub fn of(branches: &Branches) -> Self {
        let start = Self::preferring((branches.len() > 1).then_some(true));
        branches.iter().flatten().map(Piece::traits).fold(start, Self::then)
    }
}

pub fn hir(branches: &Branches) -> Hir {
    Hir::alternation(branches.iter().map(|pieces| sequence_hir(pieces)).collect())
}

fn sequence_hir(pieces: &[Piece]) -> Hir {
    Hir::concat(pieces.iter().map(|piece| piece.atom.repeated(piece.min, piece.max)).collect())
}

impl Atom {
    #[recursive]
    fn repeated(&self, min: u32, max: Option<u32>) -> Hir {
        checkpoint(size_of::<Hir>());
        let sub = match self {
            Self::Simple(hir) => hir.clone(),
            Self::Group(_, branches) => hir(branches),
        };
        Hir::repetition(Repetition { min, max, greedy: true, sub: Box::new(sub) })
    }

    #[recursive]
    fn traits(&self) -> Traits {
        let Self::Group(number, branches) = self else { return Traits::default() };
        Traits { has_groups: number.is_some(), ..Traits::default() }.then(Traits::of(branches))
    }
}

impl Piece {
    fn traits(&self) -> Traits {
        if self.max == Some(0) {
            Traits::default()
        } else {
            Traits::preferring(self.is_greedy).then(self.atom.traits())
        }
    }
}

/// How to divide the text that a part of a pattern has matched.
pub enum Division {
    /// It has no groups.
    None,
    Group(usize, Box<Self>),
    Sequence {
        first: Box<Part>,
        rest_reversed: Box<Automaton>,
        rest: Box<Self>,
    },
    Alternatives(Vec<Part>),
    /// From no repetitions to this many.
    Repetitions(Box<Part>, Option<u32>),
}

pub struct Part {
    automaton: Automaton,
    is_lazy: bool,
    division: Division,
}

/// Builds divisions, within the bytes that the pattern's automata may still take.
pub struct Builder<'a>(pub &'a mut Compiler);

impl Builder<'_> {
    #[recursive]
    pub fn branches(&mut self, branches: &Branches) -> Result<Division> {
        match &branches[..] {
            _ if !Traits::of(branches).has_groups => Ok(Division::None),
            [only] => self.sequence(only),
            _ => {
                let part = |pieces: &Vec<_>| {
                    let division = self.sequence(pieces)?;
                    self.part(&sequence_hir(pieces), Traits::default(), division)
                };
                branches.iter().map(part).collect::<Result<_>>().map(Division::Alternatives)
            }
        }
    }

    /// Pieces count as one part for as long as they have no groups and agree in their preference.
    #[recursive]
    fn sequence(&mut self, pieces: &[Piece]) -> Result<Division> {
        if !pieces.iter().any(|piece| piece.traits().has_groups) {
            return Ok(Division::None);
        }
        let (mut plain, mut count) = (Traits::default(), 0);
        while let all = plain.then(pieces[count].traits())
            && !(all.has_groups || all.has_greedy && all.has_lazy)
        {
            (plain, count) = (all, count + 1);
        }
        let (before, [piece, after @ ..]) = pieces.split_at(count) else { unreachable!("a piece has groups") };
        let mut division = self.piece(piece)?;
        if !after.is_empty() {
            let (first, rest) = (self.part(&sequence_hir(&pieces[count..=count]), piece.traits(), division)?, after);
            division = self.sequence(rest).and_then(|division| self.pair(first, &sequence_hir(rest), division))?;
        }
        if before.is_empty() {
            return Ok(division);
        }
        let first = self.part(&sequence_hir(before), plain, Division::None)?;
        self.pair(first, &sequence_hir(&pieces[count..]), division)
    }

    fn piece(&mut self, piece: &Piece) -> Result<Division> {
        let Piece { atom: atom @ Atom::Group(number, branches), min, max, .. } = piece else {
            return Ok(Division::None);
        };
        let inner = self.branches(branches)?;
        let inner = if let Some(number) = number { Division::Group(*number, Box::new(inner)) } else { inner };
        match (min, max) {
            _ if !piece.traits().has_groups => Ok(Division::None),
            (1, Some(1)) => Ok(inner),
            (0, _) => Ok(Division::Repetitions(Box::new(self.part(&hir(branches), atom.traits(), inner)?), *max)),
            _ => {
                let earlier =
                    self.part(&atom.repeated(min - 1, max.map(|max| max - 1)), piece.traits(), Division::None)?;
                self.pair(earlier, &hir(branches), inner)
            }
        }
    }

    fn part(&mut self, hir: &Hir, traits: Traits, division: Division) -> Result<Part> {
        let automaton = self.0.compile(hir, Scan::Anchored)?;
        Ok(Part { automaton, is_lazy: traits.is_greedy == Some(false), division })
    }

    fn pair(&mut self, first: Part, rest_hir: &Hir, rest: Division) -> Result<Division> {
        let rest_reversed = Box::new(self.0.compile(rest_hir, Scan::Reverse)?);
        Ok(Division::Sequence { first: Box::new(first), rest_reversed, rest: Box::new(rest) })
    }
}

impl Division {
    /// Sets the `captures` within `range`, which matches.
    #[recursive]
    pub fn divide(&mut self, text: &str, range: Range<usize>, captures: &mut Captures) {
        match self {
            Self::None => {}
            Self::Group(number, inner) => {
                captures[*number] = Some(range.clone());
                inner.divide(text, range, captures);
            }
            Self::Sequence { first, rest_reversed, rest } => {
                let starts = rest_reversed.all(text, range.clone());
                let is_start = |end: &&u32| starts.binary_search_by(|start| (*end).cmp(start)).is_ok();
                let middle = *first.ends(text, range.clone()).iter().rfind(is_start).expect("a match") as usize;
                first.division.divide(text, range.start..middle, captures);
                rest.divide(text, middle..range.end, captures);
            }
            Self::Alternatives(parts) => {
                let taken = parts.iter_mut().position(|part| part.automaton.matches(text, range.clone()));
                parts[taken.expect("a match")].division.divide(text, range, captures);
            }
            Self::Repetitions(part, max) => {
                if let Some(start) = part.last_repetition(text, range.clone(), *max) {
                    part.division.divide(text, start..range.end, captures);
                }
            }
        }
    }
}

impl Part {
    /// Where a match that starts with `range` may end, the most preferred last.
    fn ends(&mut self, text: &str, range: Range<usize>) -> Vec<u32> {
        let mut ends = self.automaton.all(text, range);
        if self.is_lazy {
            ends.reverse();
        }
        ends
    }

    /// Where the last of at most `max` repetitions that fill `range` starts. Only an empty range has an empty one.
    fn last_repetition(&mut self, text: &str, range: Range<usize>, max: Option<u32>) -> Option<usize> {
        if range.is_empty() {
            return (!self.is_lazy && self.automaton.matches(text, range.clone())).then_some(range.start);
        }
        // The starts of the repetitions so far, each with the end that is being tried.
        let mut tried = vec![(range.start as u32, None)];
        loop {
            let (is_last, (start, end)) = (max == Some(tried.len() as u32), tried.last_mut()?);
            let ends = self.ends(text, *start as usize..range.end);
            let untried = &ends[..end.and_then(|end| ends.iter().position(|&it| it == end)).unwrap_or(ends.len())];
            *end = untried.iter().copied().rfind(|&end| end as usize == range.end || end > *start && !is_last);
            match *end {
                Some(end) if end as usize == range.end => return Some(*start as usize),
                Some(end) => tried.push((end, None)),
                None => drop(tried.pop()),
            }
        }
    }
}
