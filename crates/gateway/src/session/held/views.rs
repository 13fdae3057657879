//! A block that creates a materialized view beside other changes, as dbt's do.
//!
//! A backfill takes many commits, and may be refused. So the view is first built as a *staging view*, under a name of its own,
//! and the block then holds a command that adopts it. Until the commit, whatever it is to replace can still be read.

use std::sync::Arc;

use seamline_control::try_out;
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::{Relation, name};
use seamline_core::cluster::Command;
use seamline_core::{Catalog, Error, Result, SqlState};
use seamline_sql::Statement;

use super::{Change, Held, refusal};
use crate::session::create_view::beside_commit;
use crate::session::load::{Staging, interrupted};
use crate::session::recovery::persist;
use crate::session::{Block, Interrupt, Session};

/// What a transaction can't do while its [only change](Held::sole_view) is a view.
pub(super) const AFTER_A_VIEW: &str = "read or change anything after it has created a materialized view or an index";

/// Whether a statement builds a materialized view, and so has a string's earlier changes committed. One whose name is taken doesn't.
pub fn builds_a_view(statement: &Statement, catalog: &Catalog) -> bool {
    match statement {
        Statement::CreateView(Command::Create { relation, .. }) => {
            relation.index().is_none() && catalog.find(&relation.name).is_none()
        }
        other => matches!(other, Statement::CreateView(_)),
    }
}

impl Held {
    /// The creation of a view or an index, if that is all that a block has done. Its `COMMIT` would simply pass that on.
    fn sole_view(&self) -> Option<(&Command, &Relation)> {
        match &self.changes[..] {
            [(_, Change::CreateView(command))] if !self.is_implicit => match command.inner() {
                Command::Create { relation, .. } => Some((command, relation)),
                _ => None,
            },
            _ => None,
        }
    }

    /// A `catalog` with that view too, for describing the statements that follow.
    pub fn with_sole_view(&self, catalog: Arc<Catalog>) -> Arc<Catalog> {
        let Some((command, _)) = self.sole_view() else { return catalog };
        let mut draft = catalog.draft();
        try_out(&mut draft, command.clone()).map_or(catalog, |_| Arc::new(draft))
    }
}

impl Session {
    /// Holds a block's creation of a view, or any transaction's of an index or of a view whose name is taken.
    pub(in crate::session) async fn hold_view(&mut self, mut command: Command) -> Result<()> {
        if self.transaction().held.is_blank() {
            return self.hold_change(Change::CreateView(command)).await;
        }
        if self.block() == Block::Outside {
            let name = command.created_mut().expect("a command that creates a relation").name.clone();
            let commit = self.snapshot().await?;
            match self.transaction().held.catalog(commit.catalog()).await?.find(&name) {
                Some((id, namesake)) => {
                    // Later statements are to find it ready.
                    self.transaction().pin.take_if(|_| !namesake.is_ready());
                    command = command.bound(Binding::from_iter([Premise::Named(id, name)]));
                }
                None if self.settings.background_ddl() => {}
                None => self.transaction().held.indexes.push(name),
            }
        }
        command = self.stage_view(command).await?;
        self.hold_change(Change::Command(command)).await
    }

    /// Waits for the indexes with these names, which a string has just committed.
    pub(super) async fn await_indexes(&mut self, names: Vec<String>, interrupt: &Interrupt) -> Result<()> {
        for name in names {
            let latest = interrupt.guard(persist(|| self.cluster.snapshot())).await.map_err(beside_commit)?;
            let found = latest.catalog().find(&name).filter(|(_, it)| it.index().is_some()).map(|(id, _)| id);
            drop(latest);
            if let Some(index) = found {
                let name = format!("index \"{name}\"");
                self.await_new_view(index, &name, false, interrupt).await.map_err(beside_commit)?;
            }
        }
        Ok(())
    }

    /// Stages a block's sole view, if a statement has failed with `error` for lack of that. Says whether it has.
    pub(in crate::session) async fn stage_view_for(&mut self, error: &Error, interrupt: &Interrupt) -> Result<bool> {
        let held = &mut self.transaction().held;
        let is_missed = |view: &Relation| {
            error.state == SqlState::UNDEFINED_RELATION && error.message.contains(name::split(&view.name).1)
        };
        if !held.sole_view().is_some_and(|(_, view)| *error == refusal(AFTER_A_VIEW) || is_missed(view)) {
            return Ok(false);
        }
        let (savepoints, creation) = held.changes[0].clone();
        let command = interrupt.guard(Box::pin(self.stage_view(creation.into_command()))).await?;
        let held = &mut self.transaction().held;
        held.push(savepoints, Change::Command(command)).await?;
        held.changes.remove(0);
        Ok(true)
    }

    /// Builds the view of a `creation`, and returns the command that is left for the commit. An index is built only after that, as
    /// no statement depends on one.
    async fn stage_view(&mut self, mut creation: Command) -> Result<Command> {
        let view = creation.created_mut().expect("a command that creates a view");
        self.apply_settings(view);
        let (view, committed) = (view.clone(), self.cluster.snapshot().await?.catalog().clone());
        let draft = self.transaction().held.catalog(&committed).await?;
        let [drafted, found] = [&draft, &committed].map(|catalog| catalog.find(&view.name).map(|(id, _)| id));
        if matches!(creation.inner(), Command::Create { if_not_exists: true, .. })
            && found.is_some()
            && found == drafted
        {
            self.recent = None;
            self.await_namesake(view.noun(), &view.name).await?;
        }
        // The leader will skip or refuse a name that is taken.
        if view.index().is_some() || draft.find(&view.name).is_some() {
            return Ok(creation);
        }
        let gone = || {
            SqlState::CONFLICT
                .error(format!("a relation that \"{}\" reads has just been dropped; try again", view.name))
        };
        let premises = view.needs().map(|id| Ok(Premise::columns(id, draft.get(id).ok_or_else(gone)?)));
        let upstream = premises.collect::<Result<Binding>>()?;
        if upstream.check(&committed).is_err() {
            return Err(refusal("create a materialized view on a relation that it has created or altered"));
        }
        self.recent = None;
        // Its own schema may not be committed.
        let unlisted = Relation { name: name::qualify(name::PUBLIC, name::split(&view.name).1), ..view.clone() };
        let stage = self.with_rights(Command::Stage(Box::new(unlisted)).bound(upstream.clone()));
        let staging = Staging::of(&self.cluster, stage).await?;
        let built = self.await_ready(staging.id, &format!("materialized view \"{}\"", view.name)).await;
        // Only a recovery, or the drop of its upstream, takes a staging view away.
        match built {
            Err(error) if error.state == SqlState::CANCELLED => {
                upstream.check(self.cluster.snapshot().await?.catalog())?;
                return Err(interrupted(Error { state: SqlState::UNDEFINED_RELATION, ..error }));
            }
            built => built?,
        }
        let adoption = Command::Adopt { staging: staging.id, name: view.name }.bound(creation.binding());
        self.transaction().held.staging.push(staging);
        Ok(adoption)
    }
}
