//! PostgreSQL's syntax of regular expressions.

use recursive::recursive;
use regex_syntax::hir::{Class, ClassUnicode, Hir, Look};
use seamline_core::{Error, Result, SqlState};

use crate::error::{INVALID_REGEX, LIMIT_EXCEEDED, unsupported};
use crate::value::letters::{Ctype, range};
use crate::value::time::Cursor;

/// The most bytes of a pattern. Its tree takes a few hundred times as many.
const MAX_PATTERN_BYTES: usize = 64 << 10;
/// The most parentheses within one another.
const MAX_DEPTH: usize = 100;
/// The most ranges of characters in a pattern's classes. A `\w` has some 700.
const MAX_CLASS_RANGES: usize = 1 << 20;
/// The greatest count in `{m,n}`.
const MAX_COUNT: u32 = 255;

/// Alternatives, each a sequence.
pub type Branches = Vec<Vec<Piece>>;

/// An atom with its quantifier.
pub struct Piece {
    pub atom: Atom,
    pub min: u32,
    pub max: Option<u32>,
    /// Whether the quantifier prefers more or fewer. `{m}`, and no quantifier, have no preference.
    pub is_greedy: Option<bool>,
}

pub enum Atom {
    /// A character, a class or an anchor.
    Simple(Hir),
    /// Parentheses, with their number if they capture.
    Group(Option<usize>, Branches),
}

#[derive(Clone, Copy, Default)]
pub struct Flags {
    /// `g`.
    pub is_global: bool,
    ignores_case: bool,
    is_literal: bool,
    /// Whether `.` and `[^...]` leave out the newline.
    stops_at_newline: bool,
    /// Whether `^` and `$` match at each line.
    anchors_at_newline: bool,
}

impl Flags {
    pub fn parse(letters: &str) -> Result<Self> {
        let mut flags = Self::default();
        for letter in letters.chars() {
            flags.is_global |= letter == 'g';
            if letter != 'g' && !flags.set(letter)? {
                let message = format!("invalid regular expression option: \"{letter}\"");
                return Err(SqlState::INVALID_ARGUMENT.error(message));
            }
        }
        Ok(flags)
    }

    /// Returns whether there is such a flag.
    fn set(&mut self, letter: char) -> Result<bool> {
        match letter {
            'c' | 'i' => self.ignores_case = letter == 'i',
            'm' | 'n' | 'p' | 'w' | 's' => {
                (self.stops_at_newline, self.anchors_at_newline) = ("mnp".contains(letter), "mnw".contains(letter))
            }
            'q' => self.is_literal = true,
            't' => {}
            'b' | 'e' | 'x' => return Err(unsupported(format!("the flag {letter} of a regular expression"))),
            _ => return Ok(false),
        }
        Ok(true)
    }
}

fn invalid(why: &str) -> Error {
    INVALID_REGEX.error(format!("invalid regular expression: {why}"))
}

fn refused(what: &str) -> Error {
    unsupported(format!("{what} in a regular expression"))
}

pub fn too_complex() -> Error {
    LIMIT_EXCEEDED.error("regular expression is too complex")
}

pub struct Parsed {
    pub branches: Branches,
    /// How many groups capture.
    pub groups: usize,
    /// Whether it has a word's boundary, or a named class that goes beyond ASCII.
    pub has_letters: bool,
}

pub fn parse(pattern: &str, flags: Flags, ctype: Ctype) -> Result<Parsed> {
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err(too_complex());
    } else if flags.is_literal && (flags.stops_at_newline || flags.anchors_at_newline) {
        return Err(invalid("a literal pattern has no lines"));
    }
    let mut parser = Parser { rest: Cursor(pattern), flags, ctype, groups: 0, has_letters: false, class_ranges: 0 };
    parser.options()?;
    if parser.flags.is_literal {
        let branches = vec![parser.rest.0.chars().map(|c| once(Atom::Simple(parser.character(c)))).collect()];
        return Ok(Parsed { branches, groups: 0, has_letters: false });
    }
    let branches = parser.branches(0)?;
    match parser.rest.0.is_empty() {
        true => Ok(Parsed { branches, groups: parser.groups, has_letters: parser.has_letters }),
        false => Err(invalid("parentheses () not balanced")),
    }
}

fn once(atom: Atom) -> Piece {
    Piece { atom, min: 1, max: Some(1), is_greedy: None }
}

/// What an escape, or an item in brackets, stands for.
enum Item {
    Character(char),
    Class(ClassUnicode),
    Anchor(Look),
}

struct Parser<'a> {
    rest: Cursor<'a>,
    flags: Flags,
    ctype: Ctype,
    groups: usize,
    has_letters: bool,
    /// How many ranges its classes have so far.
    class_ranges: usize,
}

impl Parser<'_> {
    fn next(&mut self) -> Option<char> {
        self.rest.0.chars().next().inspect(|c| self.rest.0 = &self.rest.0[c.len_utf8()..])
    }

    /// Takes what may open a pattern: `***=`, `***:` and `(?flags)`.
    fn options(&mut self) -> Result<()> {
        self.flags.is_literal = self.flags.is_literal || self.rest.eat("***=");
        if self.flags.is_literal {
            return Ok(());
        }
        self.rest.eat("***:");
        if matches!(self.rest.0.as_bytes(), [b'(', b'?', letter, ..] if letter.is_ascii_alphabetic()) {
            self.rest.eat("(?");
            let mut is_known = true;
            for letter in self.rest.letters().chars() {
                is_known &= self.flags.set(letter)?;
            }
            if !(is_known && self.rest.eat(")")) {
                return Err(invalid("invalid embedded option"));
            }
        }
        Ok(())
    }

    #[recursive]
    fn branches(&mut self, depth: usize) -> Result<Branches> {
        let mut branches = vec![Vec::new()];
        while self.rest.peek().is_some_and(|next| next != b')') {
            match self.rest.eat("|") {
                true => branches.push(Vec::new()),
                false if self.class_ranges > MAX_CLASS_RANGES => return Err(too_complex()),
                false => branches.last_mut().expect("a branch").push(self.piece(depth)?),
            }
        }
        Ok(branches)
    }

    fn is_at_bound(&self) -> bool {
        matches!(self.rest.0.as_bytes(), [b'{', b'0'..=b'9', ..])
    }

    fn piece(&mut self, depth: usize) -> Result<Piece> {
        let (by_line, is_at_bound) = (self.flags.anchors_at_newline, self.is_at_bound());
        let atom = match self.next().expect("a character") {
            c if is_at_bound || "*+?".contains(c) => return Err(invalid("quantifier operand invalid")),
            '^' => return self.anchor(if by_line { Look::StartLF } else { Look::Start }),
            '$' => return self.anchor(if by_line { Look::EndLF } else { Look::End }),
            '[' if self.rest.eat("[:<:]]") => return self.anchor(Look::WordStartAscii),
            '[' if self.rest.eat("[:>:]]") => return self.anchor(Look::WordEndAscii),
            '[' => Atom::Simple(self.brackets()?),
            '.' => Atom::Simple(self.class(ClassUnicode::empty(), true)),
            '(' => self.group(depth + 1)?,
            '\\' => match self.escape()? {
                Item::Anchor(look) => return self.anchor(look),
                Item::Character(c) => Atom::Simple(self.character(c)),
                Item::Class(class) => Atom::Simple(self.class(class, false)),
            },
            c => Atom::Simple(self.character(c)),
        };
        let (min, max, is_range) = match self.rest.peek() {
            _ if self.is_at_bound() => self.bound()?,
            Some(c @ (b'*' | b'+' | b'?')) => {
                self.next();
                ((c == b'+').into(), (c == b'?').then_some(1), true)
            }
            _ => return Ok(once(atom)),
        };
        Ok(Piece { atom, min, max, is_greedy: Some(!self.rest.eat("?")).filter(|_| is_range) })
    }

    fn anchor(&mut self, look: Look) -> Result<Piece> {
        let anchor = Hir::look(look);
        self.has_letters |= anchor.properties().look_set().contains_word();
        Ok(once(Atom::Simple(anchor)))
    }

    /// `{m}`, `{m,}` or `{m,n}`, and whether it has the comma.
    fn bound(&mut self) -> Result<(u32, Option<u32>, bool)> {
        self.next();
        let count = |digits: &str| (!digits.is_empty()).then(|| digits.parse().unwrap_or(u32::MAX));
        let (min, is_range) = (count(self.rest.digits()).expect("a digit"), self.rest.eat(","));
        let max = if is_range { count(self.rest.digits()) } else { Some(min) };
        match (min..=MAX_COUNT).contains(&max.unwrap_or(min)) && self.rest.eat("}") {
            true => Ok((min, max, is_range)),
            false => Err(invalid("invalid repetition count(s)")),
        }
    }

    fn group(&mut self, depth: usize) -> Result<Atom> {
        if ["?=", "?!", "?<=", "?<!", "?#"].iter().any(|start| self.rest.0.starts_with(start)) {
            return Err(refused("a lookaround or a comment"));
        } else if depth > MAX_DEPTH {
            return Err(too_complex());
        }
        let number = (!self.rest.eat("?:")).then_some(self.groups + 1);
        self.groups = number.unwrap_or(self.groups);
        let branches = self.branches(depth)?;
        if self.rest.eat(")") { Ok(Atom::Group(number, branches)) } else { Err(invalid("parentheses () not balanced")) }
    }

    fn escape(&mut self) -> Result<Item> {
        let bad = || invalid("invalid escape \\ sequence");
        Ok(match self.next().ok_or_else(bad)? {
            c if let Some(at) = "dswDSW".find(c) => {
                let mut class = self.named_class(["digit", "space", "word"][at % 3]).expect("a class");
                if c.is_ascii_uppercase() {
                    class.negate();
                }
                Item::Class(class)
            }
            c if let Some(at) = "AZmMy".find(c) => {
                Item::Anchor([Look::Start, Look::End, Look::WordStartAscii, Look::WordEndAscii, Look::WordAscii][at])
            }
            c if let Some(at) = "abBefnrtv".find(c) => Item::Character(b"\x07\x08\\\x1b\x0c\n\r\t\x0b"[at].into()),
            c @ ('u' | 'U' | 'x') => {
                let found = Cursor(self.rest.0).take(|byte| byte.is_ascii_hexdigit()).len();
                let length = if c == 'x' { found.max(1) } else { 4 << u8::from(c == 'U') };
                let digits;
                (digits, self.rest.0) = self.rest.0.split_at((length <= found).then_some(length).ok_or_else(bad)?);
                let code = u32::from_str_radix(digits, 16).ok().and_then(char::from_u32);
                Item::Character(code.ok_or_else(|| refused("a code that is no character"))?)
            }
            c @ ('0'..='9' | 'c' | 'Y') => return Err(refused(&format!("\\{c}"))),
            c if c.is_ascii_alphabetic() => return Err(bad()),
            c => Item::Character(c),
        })
    }

    fn brackets(&mut self) -> Result<Hir> {
        let (is_negated, mut all, mut is_first) = (self.rest.eat("^"), ClassUnicode::empty(), true);
        let is_at_dash = |parser: &Self| parser.rest.0.starts_with('-') && !parser.rest.0.starts_with("-]");
        while is_first || !self.rest.eat("]") {
            if !std::mem::take(&mut is_first) && is_at_dash(self) {
                return Err(invalid("invalid character range"));
            }
            all.union(&match self.item()? {
                Item::Character(first) if is_at_dash(self) => match self.next().map(|_| self.item()).transpose()? {
                    Some(Item::Character(last)) if first <= last => self.range(first, last),
                    _ => return Err(invalid("invalid character range")),
                },
                Item::Character(c) => self.matches_of(c),
                Item::Class(class) => class,
                Item::Anchor(_) => return Err(invalid("invalid escape \\ sequence")),
            });
        }
        self.class_ranges += all.ranges().len();
        Ok(self.class(all, is_negated))
    }

    fn item(&mut self) -> Result<Item> {
        let unbalanced = || invalid("brackets [] not balanced");
        match self.next().ok_or_else(unbalanced)? {
            '\\' => self.escape(),
            '[' if self.rest.0.starts_with(['.', '=']) => Err(refused("a collating element")),
            '[' if self.rest.eat(":") => {
                let name;
                (name, self.rest.0) = self.rest.0.split_once(":]").ok_or_else(unbalanced)?;
                self.named_class(name).map(Item::Class).ok_or_else(|| invalid("invalid character class"))
            }
            c => Ok(Item::Character(c)),
        }
    }

    fn character(&self, c: char) -> Hir {
        self.class(self.matches_of(c), false)
    }

    /// The characters that match this one.
    fn matches_of(&self, c: char) -> ClassUnicode {
        if self.flags.ignores_case { self.ctype.cases_of(c) } else { range(c, c) }
    }

    /// The characters that match one from `first` to `last`.
    fn range(&self, first: char, last: char) -> ClassUnicode {
        if self.flags.ignores_case { self.ctype.in_any_case(range(first, last)) } else { range(first, last) }
    }

    fn named_class(&mut self, name: &str) -> Option<ClassUnicode> {
        let is_any_letter = self.flags.ignores_case && ["lower", "upper"].contains(&name);
        let class = self.ctype.class(if is_any_letter { "alpha" } else { name })?;
        self.has_letters |= !class.is_ascii();
        self.class_ranges += class.ranges().len();
        Some(class)
    }

    fn class(&self, mut class: ClassUnicode, is_negated: bool) -> Hir {
        if is_negated {
            if self.flags.stops_at_newline {
                class.union(&range('\n', '\n'));
            }
            class.negate();
        }
        Hir::class(Class::Unicode(class))
    }
}
