//! The statements that concern the session alone.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use futures::{StreamExt, stream};
use seamline_core::{Result, SqlState, ipc};
use seamline_sql::{Control, Field, Type};

use super::settings::on_or_off;
use super::{Block, Interrupt, Response, Rows, Session};

impl Session {
    pub(super) async fn control(
        &mut self,
        control: &Control,
        tag: &'static str,
        interrupt: &Interrupt,
    ) -> Result<Response> {
        match *control {
            Control::Show(ref name) => return self.show(name),
            Control::Set { ref name, ref value, local } => {
                // A dump's script changes its user only to repeat a grant that another than the owner has made.
                let is_grantor = name == "session_authorization" && self.settings.is_restoring();
                let name = if is_grantor { "role" } else { name };
                self.settings_mut().set(name, value.as_deref(), local)?;
                if name == "role" && self.settings.role().is_some() {
                    interrupt.guard(self.check_role()).await?;
                }
            }
            Control::ResetAll => self.settings_mut().reset_all(),
            Control::DiscardAll => {
                self.settings_mut().set("role", None, false)?;
                self.settings_mut().reset_all();
                self.cursors.close(None)?;
                interrupt.guard(self.temporary.discard()).await?;
                self.commit();
            }
            Control::Fetch { ref cursor, count, ref timeout } => {
                let permit = self.cursors.permit(cursor)?;
                self.resume(permit.as_ref(), interrupt).await?;
                self.permit = permit;
                return self.cursors.fetch(cursor, count, timeout.as_deref()).map(Response::Rows);
            }
            Control::Close(ref cursor) => self.cursors.close(cursor.as_deref())?,
            Control::Save(_) | Control::Release(_) | Control::RollbackTo(_) if self.block() == Block::Outside => {
                return Err(SqlState::NO_ACTIVE_TRANSACTION.error("savepoints can only be used in transaction blocks"));
            }
            Control::Save(ref name) => {
                let settings = self.settings.clone();
                self.transaction().save(name, settings);
            }
            Control::Release(ref name) => self.transaction().release(name)?,
            Control::RollbackTo(ref name) => {
                self.settings = self.transaction().roll_back_to(name)?;
                self.cursors.roll_back_to(self.last_savepoint());
            }
            Control::Begin(mode) => {
                if self.block() == Block::Open {
                    self.warn(SqlState::ACTIVE_TRANSACTION.error("there is already a transaction in progress"));
                }
                self.transaction().set_mode(mode)?;
                self.transaction().block = Block::Open;
            }
            Control::SetTransaction { mode, session: false } => {
                self.transaction().set_mode(mode)?;
            }
            Control::SetTransaction { mode, session: true } => {
                if let Some(read_only) = mode.read_only {
                    self.settings_mut().set("default_transaction_read_only", Some(on_or_off(read_only)), false)?;
                }
                if let Some(isolation) = mode.isolation {
                    self.settings_mut().set("default_transaction_isolation", Some(isolation), false)?;
                }
            }
            Control::Commit | Control::Rollback => return self.end_block(*control == Control::Commit, interrupt).await,
            // Prepared statements belong to the protocol.
            Control::Deallocate(_) => {}
            Control::Unlisten => {}
        }
        Ok(Response::Done(tag.into()))
    }

    async fn end_block(&mut self, commit: bool, interrupt: &Interrupt) -> Result<Response> {
        if self.block() == Block::Outside {
            self.warn(SqlState::NO_ACTIVE_TRANSACTION.error("there is no transaction in progress"));
        }
        if commit && self.block() != Block::Failed {
            self.transaction().block = Block::Outside;
            self.release(interrupt).await?;
            self.commit();
            return Ok(Response::Done("COMMIT".into()));
        }
        match self.roll_back() {
            Some(not_undone) => Err(SqlState::NOT_SUPPORTED.error(format!("cannot roll back: {not_undone}"))),
            None => Ok(Response::Done("ROLLBACK".into())),
        }
    }

    fn show(&mut self, name: &str) -> Result<Response> {
        let column = |values: Vec<&str>| Arc::new(StringArray::from(values)) as ArrayRef;
        let columns = match name {
            "all" => <[_; 2]>::from(self.settings.all().unzip()).map(column).into(),
            _ if let Some(value) = self.transaction().settings().get(name) => vec![column(vec![value])],
            _ => vec![column(vec![self.settings.get(name)?])],
        };
        let rows = columns[0].len();
        let batches = stream::iter([Ok(ipc::batch_of(columns, rows))]).boxed();
        Ok(Response::Rows(Rows::new(fields_of_show(name), batches, None)))
    }
}

pub fn fields_of_show(name: &str) -> Vec<Field> {
    let names = if name == "all" { &["name", "setting"][..] } else { &[name] };
    names.iter().map(|&name| Field { name: name.into(), ty: Type::Text }).collect()
}
