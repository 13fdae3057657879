//! Who a session acts as, and the checks of its statements' [rights](seamline_core::rights).

use std::sync::Arc;

use seamline_core::access::AccessChange;
use seamline_core::binding::Binding;
use seamline_core::catalog::VIEW_CPU_LIMIT;
use seamline_core::cluster::Command;
use seamline_core::login::Actor;
use seamline_core::rights::Need;
use seamline_core::{Catalog, Error, Result, SqlState};
use seamline_sql::Statement;

use super::settings::Settings;
use super::{Interrupt, Planned, Session};

/// The rights that a statement took, and the committed catalog that it read. Its rows are handed over only while those hold.
#[derive(Clone)]
pub struct Permit {
    pub(super) binding: Arc<Binding>,
    pub(super) catalog: Arc<Catalog>,
    /// Whether it scans, through a view, a relation that its user may not read.
    pub(super) scans_hidden_rows: bool,
}

impl Session {
    pub(super) fn actor(&self) -> Actor {
        Actor { login: self.login.clone(), role: self.settings.role().map(String::from) }
    }

    /// The premise that its client still exists, and has these `needs`.
    pub fn binding_to(&self, needs: impl IntoIterator<Item = Need>) -> Binding {
        Binding::to_client(&self.actor(), needs)
    }

    pub(super) fn may_back_up(&self, catalog: &Catalog) -> bool {
        self.binding_to([Need::Role(seamline_core::user::Role::Reader)]).check_rights(catalog).is_ok()
    }

    /// That of the statement that has just been planned, or has fetched from a cursor.
    pub fn take_permit(&mut self) -> Option<Permit> {
        self.permit.take()
    }

    /// Goes on with the statement of a cursor or a portal, if its `permit` can be [confirmed](Self::confirm).
    pub async fn resume(&mut self, permit: Option<&Permit>, interrupt: &Interrupt) -> Result<()> {
        self.withholds_values = permit.is_some_and(|it| it.scans_hidden_rows);
        self.interrupt = interrupt.clone();
        interrupt.guard(self.confirm(permit)).await
    }

    /// Fails unless its client exists as of the latest commit, and has the rights of any `permit`. For what goes on reading an
    /// earlier commit.
    pub async fn confirm(&mut self, permit: Option<&Permit>) -> Result<()> {
        let latest = self.cluster.unconfirmed_snapshot().await?.catalog().clone();
        match permit {
            None => self.binding_to([]).check_rights(&latest),
            Some(Permit { binding, catalog, .. }) if Arc::ptr_eq(catalog, &latest) => binding.check_rights(&latest),
            Some(Permit { binding, catalog, .. }) => binding.recheck_rights(catalog, &latest),
        }
    }

    /// Fails unless the client may run a statement that was bound against `catalog`, which is the `committed` one with its
    /// transaction's changes. Every statement passes this, each time.
    pub(super) async fn authorize(
        &mut self,
        planned: &Planned,
        catalog: &Catalog,
        committed: &Arc<Catalog>,
    ) -> Result<()> {
        planned.binding.check_rights(catalog)?;
        if let Statement::Command(command) | Statement::CreateView(command) = &planned.statement {
            self.actor().rights(catalog)?.authorize(command)?;
            if let Command::Access(AccessChange::Setting { name: Some(name), value: Some(value), .. }) = command
                && name != VIEW_CPU_LIMIT
            {
                Settings::default().set(name, Some(value), false)?;
            }
        }
        let rights = self.actor().rights(catalog)?;
        let scans_hidden_rows =
            rights.role.is_none() && planned.statement.relations().into_iter().any(|id| !rights.may_select(id));
        let permit =
            Permit { binding: Arc::new(planned.binding.clone()), catalog: committed.clone(), scans_hidden_rows };
        if self.transaction().pin.is_some() {
            self.confirm(Some(&permit)).await?;
        }
        self.permit = Some(permit);
        Ok(())
    }

    /// Fails unless the client may act as the role that it has just set.
    pub(super) async fn check_role(&mut self) -> Result<()> {
        let committed = self.cluster.unconfirmed_snapshot().await?.catalog().clone();
        let catalog = self.transaction().held.catalog(&committed).await?;
        self.actor().rights(&catalog).map(drop).map_err(|error| match error.state {
            SqlState::UNDEFINED_OBJECT => Error { state: SqlState::INVALID_ARGUMENT, ..error },
            _ => error,
        })
    }

    /// Starts from the settings that `catalog` has for its user.
    pub fn adopt_settings(&mut self, catalog: &Catalog) {
        let login = self.login.clone();
        self.settings_mut().adopt(catalog, &login);
    }
}
