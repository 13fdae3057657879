//! `ALTER ROLE ... SET view_cpu_limit`: the cores, over the cluster, for the upkeep of the views that a role owns.

use super::{Catalog, Noun, ViewState};
use crate::access::{Principal, Securable};
use crate::{RelationId, Result, SqlState};

/// The name of that setting.
pub const VIEW_CPU_LIMIT: &str = "view_cpu_limit";

/// The cores that a `value` of [`VIEW_CPU_LIMIT`] allows, unless it is `unlimited`.
pub fn parse_cpu_limit(value: &str) -> Result<Option<f64>> {
    match value.trim().parse::<f64>() {
        Ok(cores) if cores.is_finite() && cores > 0.0 => Ok(Some(cores)),
        _ if value.trim().eq_ignore_ascii_case("unlimited") => Ok(None),
        _ => Err(SqlState::INVALID_ARGUMENT.error(format!(
            "invalid value for parameter \"{VIEW_CPU_LIMIT}\": \"{value}\"; give a number of cores above 0, or unlimited"
        ))),
    }
}

impl Catalog {
    /// The views whose work counts against a limit, each with its owner and that limit: ready materialized views, and the shadows in
    /// which those catch up. A role without a limit of its own has that of `ALTER ROLE ALL`.
    pub fn limited_views(&self) -> Vec<(RelationId, Principal, f64)> {
        let setting = |role: &Principal| self.settings().get(role)?.get(VIEW_CPU_LIMIT);
        if self.settings().keys().all(|role| setting(role).is_none()) {
            return Vec::new();
        }
        let limited = self.views().filter_map(|(id, view)| {
            let of = match view.shadow {
                Some(shadow) => view.supersedes().then_some(shadow.of)?,
                None => matches!(view.state, ViewState::Ready { .. }).then_some(id)?,
            };
            self.get(of).filter(|it| it.is_named() && it.noun() == Noun::MaterializedView)?;
            let owner = self.acl(&Securable::Relation(of)).owner.clone();
            let cores = parse_cpu_limit(setting(&owner).or(setting(&Principal::Public))?).ok()??;
            Some((id, owner, cores))
        });
        limited.collect()
    }
}
