//! Who a session acts as, and the checks of its statements' [rights](seamline_core::rights).

use seamline_core::access::AccessChange;
use seamline_core::binding::Binding;
use seamline_core::cluster::Command;
use seamline_core::login::Actor;
use seamline_core::rights::Need;
use seamline_core::{Catalog, Error, Result, SqlState};
use seamline_sql::Statement;

use super::settings::Settings;
use super::{Planned, Session};

impl Session {
    pub(super) fn actor(&self) -> Actor {
        Actor { login: self.login.clone(), role: self.settings.role().map(String::from) }
    }

    /// The premise that its client still exists, and has these `needs`.
    pub fn binding_to(&self, needs: impl IntoIterator<Item = Need>) -> Binding {
        Binding::to_client(&self.actor(), needs)
    }

    /// Fails unless a binding's client has its rights as of the latest commit. For what goes on reading an earlier one.
    pub async fn confirm(&mut self, binding: &Binding) -> Result<()> {
        binding.check_rights(self.cluster.unconfirmed_snapshot().await?.catalog())
    }

    /// Fails unless the client may run a statement that was bound against `catalog`. Every statement passes this, each time.
    pub(super) async fn authorize(&mut self, planned: &Planned, catalog: &Catalog) -> Result<()> {
        planned.binding.check_rights(catalog)?;
        if let Statement::Command(command) | Statement::CreateView(command) = &planned.statement {
            self.actor().rights(catalog)?.authorize(command)?;
            if let Command::Access(AccessChange::Setting { name: Some(name), value: Some(value), .. }) = command {
                Settings::default().set(name, Some(value), false)?;
            }
        }
        if self.transaction().pin.is_some() { self.confirm(&planned.binding).await } else { Ok(()) }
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
