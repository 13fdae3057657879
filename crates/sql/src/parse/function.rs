//! `CREATE FUNCTION` and `DROP FUNCTION`, for a function in SQL that is one expression.

use seamline_core::Result;
use sqlparser::ast::{DataType, Expr, Ident, ObjectName};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::{Control, Edits, NewColumn, Reader, Syntax, print, reparse};
use crate::error::{INVALID_FUNCTION_DEFINITION, refuse};

/// What PostgreSQL's planner is told of a function. Here the body takes the place of each call, and so speaks for itself.
const HINTS: [&str; 8] = [
    "immutable",
    "stable",
    "volatile",
    "parallel safe",
    "parallel restricted",
    "parallel unsafe",
    "called on null input",
    "security invoker",
];

/// The setting with the query that `pg_dump` has prepared, of which `$1` is a function.
pub const FUNCTION_QUERY: &str = "pg_dump.function_query";

/// What precedes the expression in a [stored definition](NewFunction::definition).
pub const RETURN: &str = "\nRETURN ";

pub struct NewFunction {
    pub name: ObjectName,
    pub replace: bool,
    /// One without a name has an empty one.
    pub parameters: Vec<NewColumn>,
    /// The rest, as it is stored.
    pub definition: String,
    /// Whether its body was a string, whose literals PostgreSQL reads anew in the time zone of each caller.
    pub is_quoted: bool,
}

/// What follows a function's parameters.
pub struct FunctionBody {
    pub returns: DataType,
    written_type: String,
    /// Whether a NULL argument gives NULL.
    pub is_strict: bool,
    pub expr: Expr,
    /// That as it was written.
    pub text: String,
    is_quoted: bool,
}

impl FunctionBody {
    /// Reads a [stored](NewFunction::definition) one.
    pub fn parse(definition: &str) -> Result<Self> {
        Reader::new(definition)?.function_body()
    }

    /// Its result's type, as text for other programs.
    pub fn returns_as_printed(&self) -> String {
        print(&self.written_type, Edits::default())
    }
}

impl Reader<'_> {
    pub(super) fn create_function(&mut self, replace: bool) -> Result<Syntax> {
        let (name, parameters) = (self.name()?, self.function_parameters()?.ok_or_else(|| self.unexpected())?);
        let FunctionBody { returns, is_strict, text, is_quoted, .. } = self.function_body()?;
        let definition =
            format!("RETURNS {returns} LANGUAGE sql{}{RETURN}{text}", if is_strict { " STRICT" } else { "" });
        Ok(Syntax::CreateFunction(NewFunction { name, replace, parameters, definition, is_quoted }))
    }

    pub(super) fn drop_function(&mut self) -> Result<Syntax> {
        let (if_exists, name, parameters) = (self.eat("if exists"), self.name()?, self.function_parameters()?);
        refuse([(self.parser.consume_token(&Token::Comma), "dropping several functions at once")])?;
        Ok(Syntax::DropFunction { name, parameters, if_exists, cascade: !self.eat("restrict") && self.eat("cascade") })
    }

    pub(super) fn alter_function(&mut self) -> Result<Syntax> {
        let (name, parameters) = (self.name()?, self.function_parameters()?);
        refuse([(!self.eat("owner to"), "ALTER FUNCTION, other than OWNER TO,")])?;
        Ok(Syntax::TransferFunction { name, parameters, to: self.role_name()? })
    }

    /// What follows `PREPARE dumpFunc`. `pg_dump` reads functions' definitions with that query, which is kept as a setting.
    pub(super) fn prepare_function_query(&mut self) -> Result<Syntax> {
        self.function_parameters()?;
        self.expect("as")?;
        let first = self.parser.index();
        self.with(Parser::parse_query)?;
        let (name, value) = (FUNCTION_QUERY.into(), Some(self.text_from(first).into()));
        Ok(Syntax::Control(Control::Set { name, value, local: false }))
    }

    /// A list of parameters, if one comes next.
    fn function_parameters(&mut self) -> Result<Option<Vec<NewColumn>>> {
        if !self.parser.consume_token(&Token::LParen) {
            return Ok(None);
        }
        let mut parameters = Vec::new();
        while !self.parser.consume_token(&Token::RParen) {
            if !parameters.is_empty() {
                self.with(|parser| parser.expect_token(&Token::Comma))?;
            }
            refuse([(["out", "inout", "variadic"].iter().any(|mode| self.eat(mode)), "an OUT or VARIADIC parameter")])?;
            self.eat("in");
            let is_type = matches!(
                self.word(1).as_deref(),
                None | Some("default" | "precision" | "varying" | "with" | "without")
            );
            let name = if is_type { Ident::new("") } else { self.with(Parser::parse_identifier)? };
            let data_type = self.with(Parser::parse_data_type)?;
            let has_default = self.eat("default") || self.parser.consume_token(&Token::Eq);
            let default = if has_default { Some(self.written_expr()?.1) } else { None };
            parameters.push(NewColumn { name, data_type, options: Vec::new(), default });
        }
        Ok(Some(parameters))
    }

    /// An expression, and its text.
    fn written_expr(&mut self) -> Result<(Expr, String)> {
        let first = self.parser.index();
        Ok((self.with(Parser::parse_expr)?, self.text_from(first).into()))
    }

    fn function_body(&mut self) -> Result<FunctionBody> {
        refuse([(self.eat("returns setof") || self.eat("returns table"), "a function that returns a set")])?;
        if !self.eat("returns") {
            return Err(INVALID_FUNCTION_DEFINITION.error("function result type must be specified"));
        }
        let first = self.parser.index();
        let (returns, mut is_strict, mut quoted) = (self.with(Parser::parse_data_type)?, false, None);
        let written_type = self.text_from(first).into();
        // The type is stored as it prints, which is without the quotes of its modifiers.
        let printed = reparse(&returns.to_string(), |parser| parser.parse_data_type());
        refuse([(printed.as_ref() != Ok(&returns), &format!("type {returns}"))])?;
        while !self.at_end() {
            if self.eat("return") {
                let (expr, text) = self.written_expr()?;
                return Ok(FunctionBody { returns, written_type, is_strict, expr, text, is_quoted: false });
            } else if self.eat("language") {
                refuse([(!self.value()?.eq_ignore_ascii_case("sql"), "a function in a language other than SQL")])?;
            } else if self.eat("strict") || self.eat("returns null on null input") {
                is_strict = true;
            } else if self.eat("as") {
                quoted = Some(match self.parser.peek_token().token {
                    Token::DollarQuotedString(body) => {
                        self.parser.advance_token();
                        body.value
                    }
                    _ => self.value()?,
                });
            } else if !HINTS.iter().any(|hint| self.eat(hint)) {
                self.no_more("CREATE FUNCTION")?;
                return Err(self.unexpected());
            }
        }
        let quoted = quoted.ok_or_else(|| INVALID_FUNCTION_DEFINITION.error("no function body specified"))?;
        let read = || {
            const MORE: &str = "a function whose body is more than a SELECT of one expression";
            let mut body = Reader::new(&quoted)?;
            refuse([(!body.eat("select"), MORE)])?;
            let written = body.written_expr()?;
            if body.eat("as") {
                body.identifier()?;
            }
            while body.parser.consume_token(&Token::SemiColon) {}
            refuse([(body.parser.peek_token_ref().token != Token::EOF, MORE)]).map(|()| written)
        };
        let (expr, text) = read().map_err(|error| seamline_core::Error { position: None, ..error })?;
        Ok(FunctionBody { returns, written_type, is_strict, expr, text, is_quoted: true })
    }
}
