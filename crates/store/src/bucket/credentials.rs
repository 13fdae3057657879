//! Temporary credentials of S3, which are refreshed in the background.
//!
//! The client's own provider begins to refresh a token five minutes before it expires. It has every request wait for that, and
//! fails them if the token service does. Here they go on with the old token for those five minutes.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a token is used after the client's provider has last given it out: those five minutes, less a request's time.
const VALID_FOR: Duration = Duration::from_secs(290);
/// The pause from one refresh to the next. Nearly all are answered from that provider's cache.
const REFRESH_EVERY: Duration = Duration::from_secs(1);

/// The same `settings`, whose clients share one token and outlast a failure to refresh it.
pub fn refreshing_credentials(settings: AmazonS3Builder) -> object_store::Result<AmazonS3Builder> {
    let source = settings.clone().build()?.credentials().clone();
    Ok(settings.with_credentials(Arc::new(Refreshing { source, state: Arc::default() })))
}

#[derive(Clone, Debug)]
struct Refreshing {
    source: AwsCredentialProvider,
    state: Arc<Mutex<State>>,
}

#[derive(Debug, Default)]
struct State {
    /// The latest token, and when the source last gave it.
    token: Option<(Arc<AwsCredential>, Instant)>,
    /// When the next refresh is due, unless one is under way.
    due: Option<Instant>,
}

impl Refreshing {
    async fn refresh(&self) -> object_store::Result<Arc<AwsCredential>> {
        let fetched = self.source.get_credential().await;
        let mut state = self.state.lock();
        state.due = Some(Instant::now() + REFRESH_EVERY);
        fetched.inspect(|token| state.token = Some((token.clone(), Instant::now())))
    }
}

#[async_trait]
impl CredentialProvider for Refreshing {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let token = self.state.lock().token.clone();
        let Some((token, _)) = token.filter(|(_, given)| given.elapsed() < VALID_FOR) else {
            return self.refresh().await;
        };
        if self.state.lock().due.take_if(|due| *due <= Instant::now()).is_some() {
            let this = self.clone();
            tokio::spawn(async move {
                if let Err(error) = this.refresh().await {
                    tracing::warn!("S3's credentials can't be refreshed, so the last ones are used: {error}");
                }
            });
        }
        Ok(token)
    }
}
