//! Answering a query by [lookups](LookupPlan), and keeping its plan for the next time.
//!
//! A query gets a generic plan only once it has been answered in the usual way, with all the checks of that. Those depend on the catalog
//! and on the session's settings, so a change to either empties the cache. That covers a lost right as much as a dropped column.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use arrow::array::RecordBatch;
use seamline_core::binding::Binding;
use seamline_core::cluster::Snapshot;
use seamline_core::{Catalog, Result};
use seamline_sql::{Context, LookupPlan, Parsed, Query, Type};

use super::{Parameter, Permit, Rows, Session, Settings};
use crate::counters::COUNTERS;
use crate::guard::{compute_nearby, out_of_line};

/// The most plans that a session keeps.
const MAX_PLANS: usize = 64;

type Key = (Arc<str>, Vec<Type>);

#[derive(Default)]
pub struct PlanCache {
    catalog: Weak<Catalog>,
    /// While this holds them, any change to the session's is made to a copy.
    settings: Option<Arc<Settings>>,
    /// By a query's text and its parameters' types. Each has the rights that it takes, and [`Permit::scans_hidden_rows`].
    plans: HashMap<Key, (Cached, Arc<Binding>, bool)>,
}

#[derive(Clone)]
enum Cached {
    /// Lookups have answered it once.
    Seen,
    Generic(Arc<LookupPlan>),
    /// Its plan depends on its parameters' values.
    Custom,
}

impl PlanCache {
    fn is_for(&self, catalog: &Arc<Catalog>, settings: &Arc<Settings>) -> bool {
        self.catalog.as_ptr() == Arc::as_ptr(catalog)
            && self.settings.as_ref().is_some_and(|it| Arc::ptr_eq(it, settings))
    }
}

fn key(parsed: &Parsed, parameters: &[Parameter]) -> Option<Key> {
    Some((parsed.text_of_plan()?.clone(), parameters.iter().map(|(ty, _)| *ty).collect()))
}

impl Session {
    /// The rows of a `query` that has passed its checks, if lookups find them.
    pub(super) async fn look_up(
        &mut self,
        parsed: &Parsed,
        parameters: &[Parameter],
        query: &Query,
        snapshot: &dyn Snapshot,
    ) -> Result<Option<RecordBatch>> {
        let Some(plan) = query.as_lookups(snapshot.catalog()) else { return Ok(None) };
        let rows = plan.run(snapshot, &[]).await?;
        if let Some((key, permit)) = key(parsed, parameters).filter(|_| rows.is_some()).zip(self.permit.as_ref()) {
            if !self.plans.is_for(snapshot.catalog(), &self.settings) {
                let (catalog, settings) = (Arc::downgrade(snapshot.catalog()), Some(self.settings.clone()));
                self.plans = PlanCache { catalog, settings, plans: HashMap::new() };
            }
            let plans = &mut self.plans.plans;
            if plans.len() >= MAX_PLANS && !plans.contains_key(&key) {
                // Texts with literals come once each, and are the first to go.
                let has_unrepeated = plans.values().any(|(it, ..)| matches!(it, Cached::Seen));
                plans.retain(|_, (it, ..)| has_unrepeated && !matches!(it, Cached::Seen));
            }
            plans.entry(key).or_insert((Cached::Seen, permit.binding.clone(), permit.scans_hidden_rows));
        }
        Ok(rows)
    }

    /// The same for one that has been answered so before, without planning it again.
    pub(super) async fn look_up_again(&mut self, parsed: &Parsed, parameters: &[Parameter]) -> Result<Option<Rows>> {
        let reads_latest = self.transaction().held.is_empty()
            && !self.transaction().reads_one_epoch()
            && !self.is_in_isolated_string();
        let Some(key) = key(parsed, parameters).filter(|_| reads_latest) else { return Ok(None) };
        let Some((mut cached @ (Cached::Seen | Cached::Generic(_)), binding, scans_hidden_rows)) =
            self.plans.plans.get(&key).cloned()
        else {
            return Ok(None);
        };
        let snapshot = self.snapshot().await?;
        if !self.plans.is_for(snapshot.catalog(), &self.settings) || !self.confirm_snapshot(&*snapshot).await? {
            return Ok(None);
        }
        if let Cached::Seen = cached {
            let (parsed, types) = (parsed.clone(), key.1.clone());
            let planning = move |context: &Context| Ok(parsed.plan_lookups(context, &types));
            let planning = self.with_context(snapshot.catalog().clone(), &*snapshot, planning)?;
            cached = out_of_line(|| compute_nearby(true, planning))
                .await?
                .map_or(Cached::Custom, |it| Cached::Generic(it.into()));
            self.plans.plans.insert(key, (cached.clone(), binding.clone(), scans_hidden_rows));
        }
        let Cached::Generic(plan) = cached else { return Ok(None) };
        self.withholds_values = scans_hidden_rows;
        let Some(rows) = plan.run(&*snapshot, parameters).await? else { return Ok(None) };
        COUNTERS.statements.inc();
        self.permit = Some(Permit { binding, catalog: snapshot.catalog().clone(), scans_hidden_rows });
        (self.recent, self.transaction().has_statements) = (None, true);
        self.transaction().now(&*snapshot);
        Rows::whole(plan.fields().to_vec(), rows).map(Some)
    }
}
