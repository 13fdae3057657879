//! Runs the functions with side effects that a query's select list calls, such as `set_config` and `pg_cancel_backend`.
//!
//! The query yields their arguments. It runs to its end first, so no effect can change which rows it finds.

use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use seamline_core::cluster::{SessionStatus, Signal};
use seamline_core::ipc::batch_of;
use seamline_core::rights::Need;
use seamline_core::user::Role;
use seamline_core::{Result, SqlState};
use seamline_sql::Effect;

use super::{Session, WARNING};

/// The most bytes of rows that such a query may have, since they are all held at once.
const MAX_BYTES: usize = 16 << 20;

type Batches = BoxStream<'static, Result<RecordBatch>>;

impl Session {
    /// The same rows, with the result of each of `effects` in place of its arguments, in the column at that index.
    pub(super) async fn run_effects(&mut self, mut batches: Batches, effects: &[(usize, Effect)]) -> Result<Batches> {
        let (mut all, mut bytes) = (Vec::new(), 0);
        while let Some(batch) = batches.try_next().await? {
            bytes += batch.get_array_memory_size();
            if bytes > MAX_BYTES {
                return Err(SqlState::LIMIT_EXCEEDED.error("a query with side effects has too many rows"));
            }
            all.push(batch);
        }
        let has_signals = effects.iter().any(|(_, effect)| matches!(effect, Effect::Signal(_)));
        let sessions = if has_signals { self.cluster.sessions().await? } else { Vec::new() };
        for batch in &mut all {
            let mut columns: Vec<ArrayRef> = batch.columns().into();
            for &(index, effect) in effects {
                let mut results = Vec::new();
                for row in 0..batch.num_rows() {
                    let arguments = Effect::arguments(&columns[index], row)?;
                    results.push(self.run_effect(effect, &arguments, &sessions).await?);
                }
                let results = effect.result_type().parse(results.iter().map(Option::as_deref));
                columns[index] = results.map_err(|(_, error)| error)?;
            }
            *batch = batch_of(columns, batch.num_rows());
        }
        Ok(stream::iter(all).map(Ok).boxed())
    }

    /// Arguments and result are values as their types print them.
    async fn run_effect(
        &mut self,
        effect: Effect,
        arguments: &[Option<String>],
        sessions: &[SessionStatus],
    ) -> Result<Option<String>> {
        Ok(Some(match (effect, arguments) {
            (Effect::SetConfig, [Some(name), value, is_local]) => {
                self.settings_mut().set(name, value.as_deref(), is_local.as_deref() == Some("true"))?;
                if name.eq_ignore_ascii_case("role") {
                    self.check_role().await?;
                }
                self.settings.get(name)?.into()
            }
            (Effect::Sleep, [Some(seconds)]) => {
                let seconds = seconds.parse::<f64>().expect("a float").max(0.0);
                tokio::time::sleep(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)).await;
                String::new()
            }
            (Effect::Signal(signal), [Some(pid)]) => {
                let target = sessions.iter().find(|session| session.pid.to_string() == *pid);
                let is_sent = match target {
                    Some(target) => self.signal(target, signal).await?,
                    None => false,
                };
                if !is_sent {
                    self.warn(WARNING.error(format!("PID {pid} is not a session of a worker that answers")));
                }
                is_sent.to_string()
            }
            _ => return Ok(None),
        }))
    }

    async fn signal(&mut self, target: &SessionStatus, signal: Signal) -> Result<bool> {
        if target.user != self.login.name() {
            let latest = self.cluster.unconfirmed_snapshot().await?;
            self.binding_to([Need::Role(Role::Admin)]).check_rights(latest.catalog())?;
        }
        self.cluster.signal(target, signal).await
    }
}
