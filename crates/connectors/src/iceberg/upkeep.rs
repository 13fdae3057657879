//! Expires a sink's old snapshots, and deletes the files that no snapshot has.
//!
//! > Each such step rests on a load of the table just before it, which is checked to be complete. A commit's answer decides nothing.

use std::sync::Arc;

use seamline_core::Result;
use seamline_lakehouse::iceberg::write::{Table, garbage};

use super::ownership::SINK_ID;
use super::{Connection, blocking};

/// How many files are deleted between two looks at whether the table still allows that.
const DELETES_AT_ONCE: usize = 500;

impl Connection<'_> {
    /// Follows a commit, whose `answer` tells whether there may be anything to do.
    pub(super) async fn tidy_up(&mut self, answer: &Table) -> Result<()> {
        let is_tidy = self.to_expire(answer).is_empty() && self.kept.swept == Some(answer.expired_count());
        if is_tidy && !answer.may_need_repairs() {
            return Ok(());
        }
        let mut table = self.load().await?;
        let expired = self.to_expire(&table);
        if !expired.is_empty() {
            let (external, checked) = (self.external.clone(), table.clone());
            blocking(move |_| checked.check_complete(&*external)).await?;
            table.update(&self.catalog, &table.expiring(&expired)).await?;
            table = self.load().await?;
        }
        match self.sweep(table.clone()).await {
            Ok(is_done) => self.kept.swept = is_done.then(|| table.expired_count()),
            Err(error) => tracing::warn!(table = table.name, "a sink can't delete old files: {}", error.message),
        }
        Ok(())
    }

    fn to_expire(&self, table: &Table) -> Vec<i64> {
        table.to_expire(self.settings.keep_snapshots, |it| it.summary.contains_key(SINK_ID))
    }

    /// Deletes the garbage. Returns false if the table has forbidden that meanwhile.
    async fn sweep(&mut self, table: Arc<Table>) -> Result<bool> {
        let external = self.external.clone();
        for urls in blocking(move |_| garbage(external, &table)).await?.chunks(DELETES_AT_ONCE) {
            if !self.load().await?.allows_collection() {
                return Ok(false);
            }
            let (external, urls) = (self.external.clone(), urls.to_vec());
            blocking(move |_| external.delete_all(&urls)).await?;
        }
        Ok(true)
    }

    /// Puts back what the last request has removed against the wishes of the table's owner. Returns whether that has changed the table.
    pub(super) async fn review(&mut self, table: &Arc<Table>) -> Result<bool> {
        let (last, mut repairs) = (table.last_request().map(String::from), None);
        if last != self.kept.reviewed && table.may_need_repairs() {
            let (external, table) = (self.external.clone(), table.clone());
            repairs = blocking(move |_| table.repairs(&*external)).await?;
        }
        if let Some(request) = &repairs {
            tracing::info!(table = table.name, "a sink puts back what was set while its request was on its way");
            table.update(&self.catalog, request).await?;
        }
        self.kept.reviewed = last;
        Ok(repairs.is_some())
    }
}
