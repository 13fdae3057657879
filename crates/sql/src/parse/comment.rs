//! `COMMENT ON`.

use seamline_core::Result;
use seamline_core::access::Named;
use seamline_core::catalog::Noun;
use seamline_core::cluster::Command;
use sqlparser::tokenizer::Token;

use super::{Reader, Syntax, fold};

const NOUNS: [Noun; 5] = [Noun::Table, Noun::MaterializedView, Noun::PlainView, Noun::Index, Noun::Sink];

impl Reader<'_> {
    pub(super) fn comment(&mut self) -> Result<Syntax> {
        let on = if let Some(noun) = NOUNS.into_iter().find(|noun| self.eat(&noun.to_string())) {
            return Ok(Syntax::Comment {
                name: self.name()?,
                noun: Some(noun),
                column: None,
                text: self.comment_text()?,
            });
        } else if self.eat("column") {
            let mut name = self.name()?;
            let column = name.0.pop().filter(|_| !name.0.is_empty()).ok_or_else(|| self.unexpected())?;
            return Ok(Syntax::Comment {
                name,
                noun: None,
                column: column.as_ident().map(fold),
                text: self.comment_text()?,
            });
        } else if self.eat("schema") {
            Named::Schema(self.schema_name()?)
        } else if self.eat("database") {
            self.database_name().map(|()| Named::Database)?
        } else {
            self.no_more("COMMENT ON")?;
            return Err(self.unexpected());
        };
        Ok(Syntax::commands([Command::Comment { on, column: None, text: self.comment_text()? }]))
    }

    fn comment_text(&mut self) -> Result<Option<String>> {
        self.expect("is")?;
        let text = match self.parser.peek_token().token {
            _ if self.eat("null") => return Ok(None),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text,
            Token::DollarQuotedString(text) => text.value,
            _ => return Err(self.unexpected()),
        };
        self.parser.advance_token();
        Ok(Some(text))
    }
}
