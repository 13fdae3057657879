//! The statements that concern the session alone.

use seamline_core::Result;
use sqlparser::tokenizer::Token;

use super::Reader;
use crate::error::unsupported;

/// A statement about the session alone.
#[derive(Clone, Debug, PartialEq)]
pub enum Control {
    /// `SET` or `RESET`.
    Set {
        /// The setting, in lower case.
        name: String,
        /// Its value, with a list joined by `, `; or `None` for its default.
        value: Option<String>,
        /// Whether it lasts only until the transaction ends.
        local: bool,
    },
    /// `RESET ALL`.
    ResetAll,
    /// `SHOW`, of a setting or of `all`.
    Show(String),
    /// `BEGIN`.
    Begin(TransactionMode),
    /// `SET TRANSACTION`.
    SetTransaction {
        /// What to change.
        mode: TransactionMode,
        /// Whether it is for all the session's transactions.
        session: bool,
    },
    /// `COMMIT`.
    Commit,
    /// `ROLLBACK`.
    Rollback,
    /// `SAVEPOINT`.
    Save(String),
    /// `RELEASE`.
    Release(String),
    /// `ROLLBACK TO`.
    RollbackTo(String),
    /// `DEALLOCATE` of a prepared statement, or of all.
    Deallocate(Option<String>),
    /// `UNLISTEN`, which pools send to reset a connection. There is no `LISTEN`, so it does nothing.
    Unlisten,
    /// `DISCARD ALL`.
    DiscardAll,
    /// `FETCH`.
    Fetch {
        /// The cursor's name.
        cursor: String,
        /// How many rows, unless all.
        count: Option<usize>,
        /// How long to wait for them, as it is written.
        timeout: Option<String>,
    },
    /// `CLOSE` of a cursor, or of all.
    Close(Option<String>),
}

/// What is asked of a transaction. `None` is what was not mentioned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionMode {
    /// `READ ONLY`, or `READ WRITE`.
    pub read_only: Option<bool>,
    /// One of [`Self::ISOLATION_LEVELS`].
    pub isolation: Option<&'static str>,
}

impl TransactionMode {
    /// As the setting `transaction_isolation` spells them.
    pub const ISOLATION_LEVELS: &[&str] = &["read uncommitted", "read committed", "repeatable read", "serializable"];
}

impl Reader<'_> {
    pub(super) fn control(&mut self) -> Result<Option<(&'static str, Control)>> {
        let ends = [("commit", "COMMIT"), ("end", "COMMIT"), ("rollback", "ROLLBACK"), ("abort", "ROLLBACK")];
        if let Some((_, tag)) = ends.into_iter().find(|(word, _)| self.eat(word)) {
            let _ = self.eat("work") || self.eat("transaction");
            if tag == "ROLLBACK" && (self.eat("to savepoint") || self.eat("to")) {
                return Ok(Some((tag, Control::RollbackTo(self.identifier()?))));
            }
            self.eat("and no chain");
            self.no_more(tag)?;
            return Ok(Some((tag, if tag == "COMMIT" { Control::Commit } else { Control::Rollback })));
        }
        Ok(Some(if self.eat("begin work") || self.eat("begin transaction") || self.eat("begin") {
            ("BEGIN", Control::Begin(self.transaction_mode()))
        } else if self.eat("start transaction") {
            ("START TRANSACTION", Control::Begin(self.transaction_mode()))
        } else if let Some(words) = ["set constraints", "set transaction snapshot"].iter().find(|it| self.eat(it)) {
            return Err(unsupported(words.to_ascii_uppercase()));
        } else if self.eat("set transaction") {
            ("SET", Control::SetTransaction { mode: self.transaction_mode(), session: false })
        } else if self.eat("set session characteristics as transaction") {
            ("SET", Control::SetTransaction { mode: self.transaction_mode(), session: true })
        } else if self.eat("set") {
            let local = !self.eat("session") && self.eat("local");
            let name = self.setting()?;
            let value = match name.as_str() {
                "search_path" => self.assigned_as(super::quote)?,
                "timezone" if self.eat("interval") => Some(self.zone_of_interval()?),
                _ => self.assigned()?,
            };
            ("SET", Control::Set { name, value, local })
        } else if self.eat("reset all") {
            ("RESET", Control::ResetAll)
        } else if self.eat("reset") {
            ("RESET", Control::Set { name: self.setting()?, value: None, local: false })
        } else if self.eat("show") {
            ("SHOW", Control::Show(self.setting()?))
        } else if self.eat("deallocate prepare all") || self.eat("deallocate all") {
            ("DEALLOCATE ALL", Control::Deallocate(None))
        } else if self.eat("deallocate prepare") || self.eat("deallocate") {
            ("DEALLOCATE", Control::Deallocate(Some(self.identifier()?)))
        } else if self.eat("savepoint") {
            ("SAVEPOINT", Control::Save(self.identifier()?))
        } else if self.eat("release savepoint") || self.eat("release") {
            ("RELEASE", Control::Release(self.identifier()?))
        } else if self.eat("unlisten") {
            if !self.parser.consume_token(&Token::Mul) {
                self.identifier()?;
            }
            ("UNLISTEN", Control::Unlisten)
        } else if self.eat("discard all") {
            ("DISCARD ALL", Control::DiscardAll)
        } else {
            return Ok(None);
        }))
    }

    fn transaction_mode(&mut self) -> TransactionMode {
        let mut mode = TransactionMode::default();
        loop {
            if self.eat("read only") {
                mode.read_only = Some(true);
            } else if self.eat("read write") {
                mode.read_only = Some(false);
            } else if let Some(level) =
                TransactionMode::ISOLATION_LEVELS.iter().find(|level| self.eat(&format!("isolation level {level}")))
            {
                mode.isolation = Some(level);
            } else if !(self.eat("deferrable")
                || self.eat("not deferrable")
                || self.parser.consume_token(&Token::Comma))
            {
                return mode;
            }
        }
    }

    /// What follows `SET TIME ZONE INTERVAL`, which Sequelize sends with an offset of 0 when it connects.
    fn zone_of_interval(&mut self) -> Result<String> {
        let offset = self.value()?;
        let _ = self.eat("hour to minute") || self.eat("hour");
        let is_zero = offset.contains('0') && offset.trim_start_matches(['+', '-']).chars().all(|c| "0:".contains(c));
        Ok(if is_zero { "UTC".into() } else { offset })
    }

    fn setting(&mut self) -> Result<String> {
        let phrases = [
            ("time zone", "timezone"),
            ("names", "client_encoding"),
            ("schema", "search_path"),
            ("transaction isolation level", "transaction_isolation"),
            ("session authorization", "session_authorization"),
            // Its `SESSION` has been taken for that of `SET SESSION`.
            ("authorization", "session_authorization"),
        ];
        match phrases.into_iter().find(|(phrase, _)| self.eat(phrase)) {
            Some((_, name)) => Ok(name.into()),
            None => Ok(self.name()?.to_string().replace('"', "").to_ascii_lowercase()),
        }
    }
}
