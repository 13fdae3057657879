//! A lazily built DFA, stepped a byte at a time so that a search can be cancelled.

use std::ops::{ControlFlow, Range};
use std::rc::Rc;

use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::util::start;
use regex_automata::{Anchored, MatchKind};
use regex_syntax::hir::Hir;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::alphabet::Alphabet;
use super::parse::too_complex;

/// The most bytes of states that one automaton caches, unless its pattern needs more.
const CACHE_BYTES: usize = 1 << 20;
/// The bytes of text between two checkpoints.
const STRIDE: usize = 64;
const NEVER_FAILS: &str = "a lazy DFA without quit bytes or a limit on clearing its cache";

#[derive(Clone, Copy, PartialEq)]
pub enum Scan {
    /// Forward, for the ends of all matches that start at the start.
    Anchored,
    /// Forward, for the ends of some matches, of which the last starts as early as any.
    Leftmost,
    /// Backward, for the starts of all matches that end at the end.
    Reverse,
}

pub struct Automaton {
    dfa: DFA,
    cache: Cache,
    scan: Scan,
    alphabet: Option<Rc<Alphabet>>,
}

/// Makes the automata of one pattern.
pub struct Compiler {
    /// The bytes that they may still take.
    pub room: usize,
    /// The symbols that the pattern is written in, unless those are the text's own characters.
    pub alphabet: Option<Rc<Alphabet>>,
}

impl Compiler {
    pub fn compile(&mut self, hir: &Hir, scan: Scan) -> Result<Automaton> {
        let room = &mut self.room;
        let config = thompson::Config::new().which_captures(WhichCaptures::None).nfa_size_limit(Some(*room));
        let nfa = thompson::Compiler::new().configure(config.reverse(scan == Scan::Reverse)).build_from_hir(hir);
        let nfa = nfa.map_err(|_| too_complex())?;
        checkpoint(nfa.memory_usage());
        *room = room.checked_sub(nfa.memory_usage() + CACHE_BYTES / 16).ok_or_else(too_complex)?;
        let kind = if scan == Scan::Leftmost { MatchKind::LeftmostFirst } else { MatchKind::All };
        let config = DFA::config().match_kind(kind).cache_capacity(CACHE_BYTES).skip_cache_capacity_check(true);
        let dfa = DFA::builder().configure(config).build_from_nfa(nfa).map_err(|_| too_complex())?;
        Ok(Automaton { cache: dfa.create_cache(), dfa, scan, alphabet: self.alphabet.clone() })
    }
}

impl Automaton {
    /// Calls `found` with each position that its [`Scan`] looks for in `range`. Anchors see all of `text`.
    #[inline]
    fn scan(&mut self, text: &str, range: Range<usize>, mut found: impl FnMut(usize) -> ControlFlow<()>) {
        if let Some(alphabet) = self.alphabet.clone() {
            return self.scan_symbols(&alphabet, text, range, found);
        }
        let (is_reverse, text) = (self.scan == Scan::Reverse, text.as_bytes());
        let (before, after) = (|at: usize| text.get(at.wrapping_sub(1)).copied(), |at: usize| text.get(at).copied());
        let mut state = self.start(if is_reverse { after(range.end) } else { before(range.start) });
        // A match shows one byte late, as an anchor may depend on that byte.
        for step in 0..=range.len() {
            if step % STRIDE == 0 {
                checkpoint(STRIDE);
            }
            let at = if is_reverse { range.end - step } else { range.start + step };
            state = self.next(state, if is_reverse { before(at) } else { after(at) });
            if state.is_tagged() && (state.is_dead() || state.is_match() && found(at).is_break()) {
                return;
            }
        }
    }

    /// Like [`Self::scan`], but the DFA reads each character's symbol.
    fn scan_symbols(
        &mut self,
        alphabet: &Alphabet,
        text: &str,
        range: Range<usize>,
        mut found: impl FnMut(usize) -> ControlFlow<()>,
    ) {
        let is_reverse = self.scan == Scan::Reverse;
        let beside =
            |at: usize, is_before| if is_before { text[..at].chars().next_back() } else { text[at..].chars().next() };
        let (mut at, end) = if is_reverse { (range.end, range.start) } else { (range.start, range.end) };
        // To an anchor, all bytes of a symbol are alike.
        let behind = beside(at, !is_reverse).map(|c| alphabet.symbol(c).bytes(&mut [0; 4])[0]);
        let mut state = self.start(behind);
        for step in 0.. {
            if step % STRIDE == 0 {
                checkpoint(STRIDE);
            }
            let (next, mut buffer) = (beside(at, is_reverse), [0; 4]);
            let bytes = next.map(|c| alphabet.symbol(c).bytes(&mut buffer)).unwrap_or_default();
            if is_reverse {
                bytes.reverse();
            }
            state = self.next(state, bytes.first().copied());
            if state.is_tagged() && (state.is_dead() || state.is_match() && found(at).is_break()) || at == end {
                return;
            }
            bytes[1..].iter().for_each(|&byte| state = self.next(state, Some(byte)));
            let width = next.map_or(0, char::len_utf8);
            at = if is_reverse { at - width } else { at + width };
        }
    }

    /// The state in which a scan starts, after the byte `behind`.
    fn start(&mut self, behind: Option<u8>) -> LazyStateID {
        let anchored = if self.scan == Scan::Leftmost { Anchored::No } else { Anchored::Yes };
        let start = start::Config::new().anchored(anchored).look_behind(behind);
        self.dfa.start_state(&mut self.cache, &start).expect(NEVER_FAILS)
    }

    #[inline(always)]
    fn next(&mut self, state: LazyStateID, byte: Option<u8>) -> LazyStateID {
        let known =
            byte.filter(|_| !state.is_tagged()).map(|byte| self.dfa.next_state_untagged(&self.cache, state, byte));
        known.filter(|next| !next.is_unknown()).unwrap_or_else(|| self.next_slowly(state, byte))
    }

    #[inline(never)]
    fn next_slowly(&mut self, state: LazyStateID, byte: Option<u8>) -> LazyStateID {
        let Some(byte) = byte else { return self.dfa.next_eoi_state(&mut self.cache, state).expect(NEVER_FAILS) };
        // Building a state may visit the whole NFA.
        checkpoint(self.dfa.get_nfa().states().len());
        self.dfa.next_state(&mut self.cache, state, byte).expect(NEVER_FAILS)
    }

    /// The first position that a scan finds, or else the last.
    pub fn find(&mut self, text: &str, range: Range<usize>, first: bool) -> Option<usize> {
        let mut last = None;
        self.scan(text, range, |at| {
            last = Some(at);
            if first { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        last
    }

    /// All the positions that a scan finds, in its order.
    pub fn all(&mut self, text: &str, range: Range<usize>) -> Vec<u32> {
        let mut all = Vec::new();
        self.scan(text, range, |at| {
            all.push(at as u32);
            ControlFlow::Continue(())
        });
        all
    }

    /// Whether just this range matches.
    pub fn matches(&mut self, text: &str, range: Range<usize>) -> bool {
        self.find(text, range.clone(), false) == Some(range.end)
    }
}
