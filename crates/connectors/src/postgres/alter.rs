//! What new options do to a followed table's source, to its slot, and to the other tables of that slot.

use seamline_core::catalog::Definition;
use seamline_core::cluster::Command;
use seamline_core::source::{Secret, Slot, Source, SourceState};
use seamline_core::{Catalog, RelationId, Result};
use url::Url;

use super::settings::Database;
use crate::options::{Altered, Options, invalid};
use crate::vault::Vault;

/// The other options decide the table's types or its slot.
const CHANGEABLE: [&str; 4] = ["url", "password", "ssl_ca", "table"];

/// A table's source and slot, as they are to be.
pub struct Change {
    table: RelationId,
    pub source: Box<Source>,
    pub database: Database,
    slot_name: String,
    slot: Slot,
}

impl Change {
    pub fn new(
        table: RelationId,
        mut changes: Vec<(String, Option<Secret>)>,
        catalog: &Catalog,
        vault: &Vault,
    ) -> Result<Self> {
        let mut source = catalog.get(table).and_then(|table| table.source.clone()).expect("a follower");
        let slot_name = source.slot.clone().expect("a follower");
        let mut slot = catalog.slots()[&slot_name].clone();

        let has_password = |url: &Secret| Url::parse(&url.0).is_ok_and(|url| url.password().is_some());
        let mut password = None;
        if changes.iter().all(|(name, _)| name != "password") {
            if changes.iter().any(|(name, url)| name == "url" && url.as_ref().is_some_and(has_password)) {
                changes.extend(source.option("password").map(|_| ("password".into(), None)));
            } else {
                password = Some(vault.open::<Database>(&slot.settings)?.password).filter(|it| !it.is_empty());
            }
        }
        let secrets = password.map(|password| ("password", password));
        let mut options = Options::changed(&source, secrets, changes, |name| !CHANGEABLE.contains(&name))?;
        let (mut database, _) = (Database::new(&mut options)?, options.required("table")?);
        database.publication = source.option("publication").map(String::from);
        source.options.retain(|(name, _)| name != "connector" && !CHANGEABLE.contains(&&**name));
        source.options.splice(..0, options.into_shown());

        slot.database = database.identity();
        let is_rival = |(name, other): (&String, &Slot)| {
            *name != slot_name && other.database == slot.database && other.owner == slot.owner && catalog.is_named(name)
        };
        if catalog.slots().iter().any(is_rival) {
            return Err(invalid(
                "other tables follow that url through another slot; create this table anew to join them",
            ));
        }
        slot.settings =
            vault.keep_others(vault.seal(&database, database.has_password())?, [&slot.settings].into_iter());
        Ok(Self { table, source, database, slot_name, slot })
    }

    pub fn applied_to(&self, catalog: &Catalog) -> Catalog {
        let mut draft = catalog.clone();
        draft.apply(&Definition::SetSlot(self.slot_name.clone(), Some(self.slot.clone())));
        draft.apply(&Definition::SetSource(self.table, self.source.clone()));
        draft
    }

    /// Has the table copied again with these settings, as by `REFRESH TABLE`.
    pub fn copy_again(&mut self, settings: Secret) {
        (self.source.settings, self.source.refreshes) = (settings, self.source.refreshes + 1);
        self.source.state = SourceState::Recopying { reason: "its options have changed".into(), has_copy: false };
    }

    /// The other tables of the slot get the new address, and keep their own `sslmode`.
    pub fn finish(self, catalog: &Catalog) -> Result<Altered> {
        let url = |source: &Source| Url::parse(source.option("url").expect("a required option")).map_err(invalid);
        let has_moved = catalog.slots()[&self.slot_name].database != self.slot.database;
        let (mut commands, mut notices) = (Vec::new(), Vec::new());
        for (table, relation) in catalog.iter() {
            let Some(old) = relation.source.clone().filter(|source| source.slot == self.source.slot) else { continue };
            if table == self.table {
                let (new, slot) = (self.source.clone(), Some(Box::new(self.slot.clone())));
                commands.push(Command::AlterSource { table, old, new, slot });
            } else if has_moved {
                let (mut new, mut moved) = (old.clone(), url(&self.source)?);
                moved.set_query(url(&old)?.query());
                new.options.iter_mut().filter(|(name, _)| name == "url").for_each(|(_, url)| *url = moved.to_string());
                commands.push(Command::AlterSource { table, old, new, slot: None });
                notices.push(format!("table \"{}\" shares the slot, and gets the new url too", relation.name));
            }
        }
        Ok(Altered { command: Command::Together(commands), notices })
    }
}
