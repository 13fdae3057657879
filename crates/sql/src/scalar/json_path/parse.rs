//! The syntax of JSON paths, without arithmetic, `.**`, `like_regex`, and all methods but `size` and `type`.

use crate::scalar::Comparison;
use crate::value::json::{Document, Jsonb, Kind, parse_jsonb};
use crate::value::time::Cursor;

const MAX_DEPTH: usize = 32;

pub enum Node {
    Path(Start, Vec<Step>),
    Test(Box<Test>),
}

pub enum Start {
    Root,
    /// `@`.
    Current,
    Variable(String),
    /// As `jsonb`.
    Literal(Vec<u8>),
}

pub enum Step {
    Member(String),
    AllMembers,
    AllElements,
    /// Ranges, each with both ends.
    Elements(Vec<[Subscript; 2]>),
    Filter(Test),
    Size,
    Type,
}

#[derive(Clone, Copy)]
pub enum Subscript {
    At(i64),
    BeforeLast(i64),
}

pub enum Test {
    All(Vec<Test>),
    Any(Vec<Test>),
    Not(Box<Test>),
    IsUnknown(Box<Test>),
    Exists(Node),
    Compare(Node, Comparison, Node),
    StartsWith(Node, Node),
}

/// A path, and whether it is strict. What is beyond this syntax can't be told from what is wrong.
pub fn parse(text: &str) -> Option<(Node, bool)> {
    let mut parser = Parser { rest: Cursor(text), depth: 0, filters: 0 };
    let is_strict = !parser.word("lax") && parser.word("strict");
    let node = parser.disjunction()?;
    parser.rest.0.trim_ascii().is_empty().then_some((node, is_strict))
}

struct Parser<'a> {
    rest: Cursor<'a>,
    depth: usize,
    /// How many filters are open.
    filters: usize,
}

impl Node {
    fn into_test(self) -> Option<Test> {
        if let Self::Test(test) = self { Some(*test) } else { None }
    }
}

fn is_of_name(c: char) -> bool {
    c.is_ascii_alphanumeric() || c == '_' || !c.is_ascii()
}

impl<'a> Parser<'a> {
    fn eat(&mut self, symbol: &str) -> bool {
        self.rest.0 = self.rest.0.trim_ascii_start();
        self.rest.eat(symbol)
    }

    fn expect(&mut self, symbol: &str) -> Option<()> {
        self.eat(symbol).then_some(())
    }

    fn word(&mut self, word: &str) -> bool {
        self.rest.0.trim_ascii_start().get(word.len()..).is_some_and(|after| !after.starts_with(is_of_name))
            && self.eat(word)
    }

    fn disjunction(&mut self) -> Option<Node> {
        self.depth = Some(self.depth + 1).filter(|&depth| depth <= MAX_DEPTH)?;
        let node = self.chain("||", Test::Any, |parser| parser.chain("&&", Test::All, Self::comparison));
        self.depth -= 1;
        node
    }

    fn chain(
        &mut self,
        symbol: &str,
        join: fn(Vec<Test>) -> Test,
        operand: fn(&mut Self) -> Option<Node>,
    ) -> Option<Node> {
        let mut operands = vec![operand(self)?];
        while self.eat(symbol) {
            operands.push(operand(self)?);
        }
        if operands.len() == 1 {
            return operands.pop();
        }
        Some(Node::Test(join(operands.into_iter().map(Node::into_test).collect::<Option<_>>()?).into()))
    }

    /// What follows the start of `exists`, or else of a test in parentheses.
    fn delimited(&mut self, is_exists: bool) -> Option<Test> {
        let test = if is_exists {
            Test::Exists(self.expect("(").and_then(|()| self.path())?)
        } else {
            self.disjunction()?.into_test()?
        };
        self.expect(")").map(|()| test)
    }

    fn comparison(&mut self) -> Option<Node> {
        use Comparison::*;
        let test = if self.eat("!") {
            let is_exists = self.word("exists");
            (is_exists || self.eat("(")).then_some(())?;
            Test::Not(self.delimited(is_exists)?.into())
        } else if self.word("exists") {
            self.delimited(true)?
        } else if self.eat("(") {
            let test = self.delimited(false)?;
            if self.word("is") { self.word("unknown").then(|| Test::IsUnknown(test.into()))? } else { test }
        } else {
            let left = self.path()?;
            let symbols = [
                ("==", Equal),
                ("!=", NotEqual),
                ("<>", NotEqual),
                ("<=", AtMost),
                (">=", AtLeast),
                ("<", Less),
                (">", Greater),
            ];
            match symbols.into_iter().find(|(symbol, _)| self.eat(symbol)) {
                Some((_, comparison)) => Test::Compare(left, comparison, self.path()?),
                None if self.word("starts") => Test::StartsWith(left, self.word("with").then(|| self.path())??),
                None => return Some(left),
            }
        };
        Some(Node::Test(test.into()))
    }

    fn path(&mut self) -> Option<Node> {
        let start = match () {
            () if self.eat("$") => self.name().map_or(Start::Root, Start::Variable),
            () if self.filters > 0 && self.eat("@") => Start::Current,
            () => Start::Literal(self.literal()?),
        };
        let mut steps = Vec::new();
        loop {
            steps.push(if self.eat(".") {
                self.member()?
            } else if self.eat("[") {
                self.elements().filter(|_| self.eat("]"))?
            } else if self.eat("?") {
                self.filters += 1;
                let test = self.expect("(").and_then(|()| self.delimited(false))?;
                self.filters -= 1;
                Step::Filter(test)
            } else {
                return Some(Node::Path(start, steps));
            });
        }
    }

    fn member(&mut self) -> Option<Step> {
        if self.eat("*") {
            return Some(Step::AllMembers);
        }
        match self.name()? {
            name if !self.eat("(") => Some(Step::Member(name)),
            name if name == "size" => self.expect(")").map(|()| Step::Size),
            name if name == "type" => self.expect(")").map(|()| Step::Type),
            _ => None,
        }
    }

    fn elements(&mut self) -> Option<Step> {
        if self.eat("*") {
            return Some(Step::AllElements);
        }
        let mut ranges = Vec::new();
        while ranges.is_empty() || self.eat(",") {
            let from = self.subscript()?;
            ranges.push([from, if self.word("to") { self.subscript()? } else { from }]);
        }
        Some(Step::Elements(ranges))
    }

    fn subscript(&mut self) -> Option<Subscript> {
        let number = |parser: &mut Self| {
            Jsonb(&parser.literal().filter(|it| Jsonb(it).kind() == Kind::Number)?)
                .text()
                .parse::<i32>()
                .ok()
                .map(i64::from)
        };
        match self.word("last") {
            true => Some(Subscript::BeforeLast(if self.eat("-") { number(self)? } else { 0 })),
            false => number(self).map(Subscript::At),
        }
    }

    /// That of a member or a variable, which may be in quotes.
    fn name(&mut self) -> Option<String> {
        if self.rest.peek() == Some(b'"') {
            return Some(Jsonb(&self.literal()?).text().into());
        }
        let name = self.take(self.rest.0.find(|c| !is_of_name(c)).unwrap_or(self.rest.0.len()));
        (!name.is_empty()).then(|| name.into())
    }

    /// A scalar, written as in JSON.
    fn literal(&mut self) -> Option<Vec<u8>> {
        self.eat("");
        let (text, mut is_escaped) = (self.rest.0, false);
        let is_end = |c| {
            !std::mem::replace(&mut is_escaped, false) && {
                is_escaped = c == '\\';
                c == '"'
            }
        };
        let length = match text.strip_prefix('"') {
            Some(inside) => inside.find(is_end)? + 2,
            None => text.find(|c| !is_of_name(c) && !"+-.".contains(c)).unwrap_or(text.len()),
        };
        parse_jsonb(self.take(length)).ok()
    }

    fn take(&mut self, length: usize) -> &'a str {
        let taken;
        (taken, self.rest.0) = self.rest.0.split_at(length);
        taken
    }
}
