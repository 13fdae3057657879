//! `seamline init`: says that an empty store is meant for a new cluster. Without that, coordinators wait for it to be mounted.

use anyhow::{Context, Result, ensure};
use seamline_store::Bucket;

#[derive(clap::Args)]
pub struct Options {
    /// The new cluster's store: s3://bucket/prefix, or a folder
    #[arg(long, value_name = "URL")]
    store: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Options { store }: Options) -> Result<()> {
    ensure!(initialize(&store).await?, "{store} holds a cluster already; nothing was changed");
    println!("The first coordinator that runs on this store founds a new cluster there.");
    Ok(())
}

/// Initializes a `store`, unless it holds a cluster. Returns whether it has.
pub async fn initialize(store: &str) -> Result<bool> {
    let bucket = Bucket::open(store).with_context(|| format!("can't open the store {store}"))?;
    let is_new = !bucket.has_a_cluster().await?;
    if is_new {
        bucket.initialize().await?;
    }
    Ok(is_new)
}
