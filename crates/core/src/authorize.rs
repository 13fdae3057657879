//! The [rights](crate::rights) that each command takes.

use crate::access::{AccessChange, Named, Principal, Privileges, Role, RoleName, Securable};
use crate::catalog::name::{is_temporary, split};
use crate::catalog::{Column, ColumnChange, Noun, Relation, VIEW_CPU_LIMIT};
use crate::command::Command;
use crate::rights::{Need, Rights, denied};
use crate::user::UserChange;
use crate::{RelationId, Result};

impl Rights<'_> {
    /// Fails unless it may ask for a command. There is no default, so that no new command goes unguarded.
    pub fn authorize(&self, command: &Command) -> Result<()> {
        let schema = |name: &str| Securable::Schema(name.into());
        match command {
            _ if self.is_admin() => Ok(()),
            Command::Flush => Ok(()),
            // No statement names these. They serve a subscription or a write, whose own needs are checked.
            Command::Retain(..)
            | Command::AdvanceSerial { .. }
            | Command::Stage(_)
            | Command::StageLoad(_)
            | Command::Load { .. } => Ok(()),
            Command::Bound(_, command) => self.authorize(command),
            Command::Together(commands) => commands.iter().try_for_each(|command| self.authorize(command)),
            Command::Create { relation, .. } => {
                if let Some(index) = relation.index().filter(|_| !self.manages(Noun::Index)) {
                    self.require_ownership(&Securable::Relation(index.on))?;
                }
                self.require_creation(relation.noun(), &relation.name)
            }
            Command::Adopt { name, .. } => self.require_creation(Noun::MaterializedView, name),
            Command::Replace(view) => {
                self.require_creation(view.noun(), &view.name)?;
                self.require_control_of(&view.name)?;
                // The changes that are kept for subscribers stay, here and in the views above, whatever the new query reads.
                let Some((old, _)) = self.catalog.find(&view.name) else { return Ok(()) };
                let shows_it = |&id: &RelationId| self.catalog.with_all_upstream(id).contains(&old);
                if self.catalog.retentions().keys().any(shows_it) { self.require_beneath(old) } else { Ok(()) }
            }
            // The source would read a field that an admin may have left out on purpose.
            Command::AlterTable { name, change: ColumnChange::Add { .. }, .. }
                if self.catalog.find(name).is_some_and(|(_, table)| table.source.is_some()) =>
            {
                self.require(&Need::Role(Role::Admin))
            }
            Command::Rename { name, column: None, to, .. } => {
                self.require_control_of(name)?;
                self.catalog.find(name).map_or(Ok(()), |(_, relation)| self.require_creation(relation.noun(), to))
            }
            Command::Rename { name, .. }
            | Command::AlterTable { name, .. }
            | Command::SetRateLimit(name, _)
            | Command::SetSecurityBarrier(name, _)
            | Command::Comment { on: Named::Relation(name), .. } => self.require_control_of(name),
            Command::SetExpiry(id, _) | Command::Cancel(id) | Command::Refresh(id) => self.require_control(*id),
            Command::Truncate { name, restart_identity } => self.catalog.find(name).map_or(Ok(()), |(id, table)| {
                self.require(&Need::on(id, Privileges::TRUNCATE))?;
                let restarts = *restart_identity && table.columns.iter().any(Column::is_serial);
                if restarts { self.require_ownership(&Securable::Relation(id)) } else { Ok(()) }
            }),
            Command::Drop { noun: Noun::Sink, .. } => self.require(&Need::Role(Role::Admin)),
            // One who has only a built-in role is told of that first, whether or not the relation exists.
            Command::Drop { noun, if_exists: false, .. } if self.role.is_some() && self.owns_nothing() => {
                self.require(&Need::Role(noun.role()))
            }
            Command::Drop { names, .. } => {
                let mut in_others_schemas = names.iter().filter(|name| !self.owns(&schema(split(name).0)));
                in_others_schemas.try_for_each(|name| self.require_control_of(name))
            }
            Command::CreateSchema { owner, .. } => {
                self.require_privileges(&Securable::Database, Privileges::CREATE)?;
                self.require_membership(owner).map(drop)
            }
            Command::DropSchema { name, .. } => self.require_ownership(&schema(name)),
            Command::RenameSchema { name, .. } => {
                self.require_ownership(&schema(name))?;
                self.require_privileges(&Securable::Database, Privileges::CREATE)
            }
            Command::Comment { on, .. } => self.find(on)?.iter().try_for_each(|object| self.require_ownership(object)),
            Command::Access(change) => self.authorize_change(change),
            Command::User(name, UserChange::Alter(options))
                if options.is_only_password() && self.resolve(name).is_ok_and(|it| it == self.principal) =>
            {
                Ok(())
            }
            Command::User(..)
            | Command::HoldCommits(_)
            | Command::CreateSource { .. }
            | Command::AttachSource(..)
            | Command::AlterSource { .. }
            | Command::DetachSource(..)
            | Command::AdoptSources
            | Command::SetSourceSettings(..)
            | Command::NoteUnreadFields(..)
            | Command::EndColumnCheck(..)
            | Command::SetSourceState(..)
            | Command::Recopy(..)
            | Command::Retype(..)
            | Command::ForgetSlot(_)
            | Command::Respread(_)
            | Command::Fenced(..)
            | Command::AfterWrite(..) => self.require(&Need::Role(Role::Admin)),
        }
    }

    fn authorize_change(&self, change: &AccessChange) -> Result<()> {
        match change {
            AccessChange::Privileges(Named::FutureRelations(role, _) | Named::FutureSchemas(role), _) => {
                self.require_membership(role).map(drop)
            }
            AccessChange::DropOwned { role, .. } => self.require_rights_of(role).map(drop),
            // With any privilege at all it may try, and is warned of what it can't grant.
            AccessChange::Privileges(on, _) => {
                if let Named::RelationsIn(schema) = on {
                    self.require(&Need::usage(schema))?;
                }
                let foreign = self.find(on)?.into_iter().find(|it| !self.owns(it) && self.privileges(it).is_empty());
                foreign.map_or(Ok(()), |object| self.refuse("permission denied for", &object))
            }
            AccessChange::Membership { group, .. } => match self.resolve(group)? {
                group if !self.administers(&group) => {
                    Err(denied(format!("must have admin option on role \"{group}\"")))
                }
                group if Self::of(self.catalog, group.clone()).is_admin() => self.require(&Need::Role(Role::Admin)),
                _ => Ok(()),
            },
            AccessChange::Owner(on, owner) => self.find(on)?.iter().try_for_each(|object| {
                self.require_ownership(object)?;
                if self.resolve(owner)? == self.catalog.acl(object).owner {
                    return Ok(());
                }
                let owner = Self::of(self.catalog, self.require_membership(owner)?);
                match object {
                    Securable::Relation(id) if let Some(it) = self.catalog.get(*id) => {
                        owner.require_creation(it.noun(), &it.name)
                    }
                    _ => self.require_privileges(&Securable::Database, Privileges::CREATE),
                }
            }),
            AccessChange::ReassignOwned(from, to) => {
                let (from, to) = (self.require_rights_of(from)?, self.require_rights_of(to)?);
                let mut owned = self.catalog.acls().filter(|(_, acl)| acl.owner == from && from != to);
                match owned.any(|(object, _)| matches!(object, Securable::Schema(name) if !is_temporary(name))) {
                    true => self.require_privileges(&Securable::Database, Privileges::CREATE),
                    false => Ok(()),
                }
            }
            AccessChange::Setting { name: Some(name), .. } if name == VIEW_CPU_LIMIT => {
                self.require(&Need::Role(Role::Admin))
            }
            AccessChange::Setting { role, .. } if self.resolve(role)? == self.principal => Ok(()),
            AccessChange::Setting { .. } => self.require(&Need::Role(Role::Admin)),
        }
    }

    /// Fails unless a cascade of its command may drop a relation that the command doesn't name. Whatever is only a part of
    /// another relation goes with that.
    pub fn authorize_cascade(&self, id: RelationId, relation: &Relation) -> Result<()> {
        let is_rejects = || self.catalog.iter().any(|(table, it)| it.source.is_some() && it.rejects_id(table) == id);
        let is_allowed = match relation.noun() {
            Noun::Index => true,
            Noun::Sink => self.is_admin(),
            _ if !relation.is_named() || relation.is_staging && relation.view().is_none() => true,
            _ => self.owns(&Securable::Relation(id)) || is_rejects(),
        };
        if is_allowed {
            return Ok(());
        }
        let (noun, name, acl) = (relation.noun(), &relation.name, self.catalog.acl(&Securable::Relation(id)));
        Err(denied(format!(
            "cannot drop {noun} {name}: it belongs to \"{}\", and only an admin's CASCADE takes what others own",
            acl.owner
        )))
    }

    fn owns_nothing(&self) -> bool {
        self.catalog.acls().all(|(_, acl)| !self.inherits(&acl.owner))
    }

    fn require_membership(&self, name: &RoleName) -> Result<Principal> {
        let role = self.resolve(name)?;
        if self.is_member_of(&role) { Ok(role) } else { Err(denied(format!("must be member of role \"{role}\""))) }
    }

    /// Fails unless it has the rights of a role without a `SET ROLE`.
    fn require_rights_of(&self, name: &RoleName) -> Result<Principal> {
        let role = self.resolve(name)?;
        if self.inherits(&role) {
            Ok(role)
        } else {
            Err(denied(format!("must have the privileges of role \"{role}\"")))
        }
    }

    fn require_control_of(&self, name: &str) -> Result<()> {
        self.catalog.find(name).map_or(Ok(()), |(id, _)| self.require_control(id))
    }

    fn require_creation(&self, noun: Noun, name: &str) -> Result<()> {
        match noun {
            _ if self.manages(noun) => Ok(()),
            Noun::Sink => self.require(&Need::Role(Role::Admin)),
            _ => self.require(&Need::Creation(split(name).0.into())),
        }
    }
}
