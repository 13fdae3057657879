//! The case and the classes of characters, in the collations `C` and `C.utf8`.
//!
//! PostgreSQL takes those of `C.utf8` from the C library, which derives them from Unicode's properties as this module does.
//! A character changes its case only to one other, so `upper('ß')` is `ß`.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, HirKind};

/// Which characters have a case and a class: PostgreSQL's `LC_CTYPE`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ctype {
    /// All, as in `C.utf8`.
    Unicode,
    /// Only those of ASCII, as in `C`.
    Ascii,
}

/// The spaces of `C.utf8`. Those that forbid a line break count as punctuation.
const SPACES: &str = r"[\p{White_Space}--[\x85\xA0\x{2007}\x{202F}]]";
/// Its letters, which include the digits outside ASCII.
const LETTERS: &str = r"[\p{Alphabetic}[\p{Nd}--0-9]]";

/// The members of each class that a regular expression can name, in `C.utf8`. Characters that came after Unicode 15.1 are
/// in none, so that an update of the tables changes no view.
static CLASSES: LazyLock<BTreeMap<&str, ClassUnicode>> = LazyLock::new(|| {
    let definitions = [
        ("alnum", format!("{LETTERS}0-9")),
        ("alpha", LETTERS.into()),
        ("ascii", r"\x00-\x7F".into()),
        ("blank", r"\t\x20".into()),
        ("cntrl", r"\p{Cc}".into()),
        ("digit", "0-9".into()),
        ("graph", format!(r"^\p{{Cc}}\p{{Cn}}{SPACES}")),
        ("lower", r"\p{Lowercase}\x{1C5}\x{1C8}\x{1CB}\x{1F2}".into()),
        ("print", r"^\p{Cc}\p{Cn}\p{Zl}\p{Zp}".into()),
        ("punct", format!(r"^\p{{Cc}}\p{{Cn}}{SPACES}{LETTERS}0-9")),
        ("space", SPACES.into()),
        ("upper", r"\p{Uppercase}\p{Lt}".into()),
        ("word", format!("{LETTERS}0-9_")),
        ("xdigit", "0-9A-Fa-f".into()),
    ];
    definitions.into_iter().map(|(name, members)| (name, parse_class(&members))).collect()
});

/// The characters that have another case.
static CASED: LazyLock<ClassUnicode> = LazyLock::new(|| parse_class(r"\p{Changes_When_Casemapped}"));

fn parse_class(members: &str) -> ClassUnicode {
    match regex_syntax::parse(&format!(r"[[{members}]&&\p{{Age=15.1}}]")).expect("a valid class").into_kind() {
        HirKind::Class(Class::Unicode(class)) => class,
        _ => unreachable!("a class of several characters"),
    }
}

/// The class of all characters from `first` to `last`.
pub fn range(first: char, last: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
}

fn contains(class: &ClassUnicode, c: char) -> bool {
    let compare = |it: &ClassUnicodeRange| if it.end() < c { Ordering::Less } else { it.start().max(c).cmp(&c) };
    class.ranges().binary_search_by(compare).is_ok()
}

impl Ctype {
    /// The class with this name, such as `alpha`.
    pub fn class(self, name: &str) -> Option<ClassUnicode> {
        let class = CLASSES.get(name)?.clone();
        // PostgreSQL has the same control characters in every collation.
        Some(if name == "cntrl" { class } else { self.restrict(class) })
    }

    fn restrict(self, mut class: ClassUnicode) -> ClassUnicode {
        if self == Self::Ascii {
            class.intersect(&range('\0', '\x7f'));
        }
        class
    }

    /// The lower and the upper case of a character. A letter such as `ǅ` is neither.
    pub fn cases_of(self, c: char) -> ClassUnicode {
        let cases = if self == Self::Ascii && !c.is_ascii() || !contains(&CASED, c) {
            [c; 2]
        } else {
            [to_lower(c), to_upper(c)]
        };
        ClassUnicode::new(cases.map(|c| ClassUnicodeRange::new(c, c)))
    }

    /// `class` with the lower and the upper case of each of its members.
    pub fn in_any_case(self, mut class: ClassUnicode) -> ClassUnicode {
        let mut cased = self.restrict(class.clone());
        cased.intersect(&CASED);
        let cases = cased.iter().flat_map(|it| it.start()..=it.end()).flat_map(|c| [to_lower(c), to_upper(c)]);
        class.union(&ClassUnicode::new(cases.map(|c| ClassUnicodeRange::new(c, c))));
        class
    }
}

/// Whether it is a letter or a digit in `C.utf8`.
pub fn is_alphanumeric(c: char) -> bool {
    if c.is_ascii() { c.is_ascii_alphanumeric() } else { contains(&CLASSES["alnum"], c) }
}

/// Its lower case in `C.utf8`. Only `İ` has one of several characters, an `i` and a dot.
pub fn to_lower(c: char) -> char {
    c.to_lowercase().next().expect("a character")
}

/// Its upper case in `C.utf8`.
pub fn to_upper(c: char) -> char {
    let mut upper = c.to_uppercase();
    // Greek vowels with an iota beneath have a capital of one character too, at a fixed distance.
    let ahead = |distance| char::from_u32(c as u32 + distance).expect("a Greek letter");
    match c {
        _ if upper.len() == 1 => upper.next().expect("a character"),
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => ahead(8),
        'ᾳ' | 'ῃ' | 'ῳ' => ahead(9),
        _ => c,
    }
}
