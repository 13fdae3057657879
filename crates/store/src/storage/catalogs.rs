//! Catalogs in the bucket, stored so that a change to one costs the same however many relations it has.
//!
//! A commit names one or two *layers*: a whole catalog, and what has changed since that was written. Once much has
//! changed, a whole one is written again. Whoever has read the first layer needs only the second of later commits.

use std::sync::Arc;

use seamline_core::catalog::Revision;
use seamline_core::{Catalog, Extent, ObjectName, Result};

use crate::Bucket;
use crate::format::VERSION;

/// The most relations that a second layer changes.
const MOST_CHANGED: usize = 32;

/// Reads and writes catalogs, and remembers the layers of the last.
#[derive(Default)]
pub struct Catalogs {
    layers: Vec<Layer>,
}

struct Layer {
    extent: Extent,
    /// The catalog that it and those before it make.
    stored: Arc<Catalog>,
    /// What that is to this release, if another has stored it.
    migrated: Option<Arc<Catalog>>,
}

impl Catalogs {
    /// The catalog that a commit's `layers` make, [migrated](Catalog::migrated) if need be. It is safe to cancel.
    pub async fn read(&mut self, bucket: &Bucket, layers: &[Extent]) -> Result<Arc<Catalog>> {
        let known = self.layers.iter().zip(layers).take_while(|(ours, theirs)| ours.extent == **theirs).count();
        self.layers.truncate(known);
        for &extent in &layers[known..] {
            let (version, revision): (_, Revision) = bucket.get_versioned(extent).await?;
            let stored = Arc::new(self.last_stored().revised(revision));
            let migrated = stored.migrated(version).map(Arc::new).or((version < VERSION).then(|| stored.clone()));
            self.layers.push(Layer { extent, stored, migrated });
        }
        Ok(self.last())
    }

    /// Stores `catalog` under `name`, on top of the first layer of the last one if that saves much. Returns its layers.
    pub async fn write(&mut self, bucket: &Bucket, name: ObjectName, catalog: &Catalog) -> Result<Vec<Extent>> {
        // All layers of a catalog are of one release.
        let changes = self.layers.first().filter(|_| !self.is_migrated()).map(|whole| catalog.since(&whole.stored));
        let changes = changes.filter(|changes| changes.size() <= MOST_CHANGED.min(catalog.iter().count() / 2));
        let beneath = usize::from(changes.is_some());
        let extent = bucket.put_document(name, &changes.unwrap_or_else(|| catalog.since(&Catalog::default()))).await?;
        self.layers.truncate(beneath);
        self.layers.push(Layer { extent, stored: Arc::new(catalog.clone()), migrated: None });
        Ok(self.layers.iter().map(|layer| layer.extent).collect())
    }

    /// The catalog that was last read or written, or else an empty one.
    pub fn last(&self) -> Arc<Catalog> {
        self.layers.last().map(|layer| layer.migrated.as_ref().unwrap_or(&layer.stored).clone()).unwrap_or_default()
    }

    /// The same as it is stored, without any migration.
    pub fn last_stored(&self) -> Arc<Catalog> {
        self.layers.last().map(|layer| layer.stored.clone()).unwrap_or_default()
    }

    /// Whether that catalog is another release's. The next commit must then store it again, even if it hasn't changed since.
    pub fn is_migrated(&self) -> bool {
        self.layers.last().is_some_and(|layer| layer.migrated.is_some())
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::catalog::{Definition, Kind, Relation};
    use seamline_core::{Generation, RelationId};

    use super::*;

    #[tokio::test]
    async fn a_change_to_a_large_catalog_writes_little_and_reads_back_the_same() {
        let bucket = Bucket::new(Arc::new(object_store::memory::InMemory::new()));
        let (mut catalog, mut writer, mut follower) = (Catalog::default(), Catalogs::default(), Catalogs::default());
        let mut written = Vec::new();
        for sequence in 0..900 {
            let (name, kind) = (format!("t{sequence:099}"), Kind::Table { key: vec![] });
            let table = Relation::new(name, vec![], kind);
            catalog.apply(&match sequence % 5 {
                4 => Definition::Drop(RelationId(sequence as u32 / 2)),
                _ => Definition::Create(catalog.next_id(), table),
            });
            let name = ObjectName::new(Generation(1), 0, sequence);
            let layers = writer.write(&bucket, name, &catalog).await.unwrap();
            assert_eq!(*follower.read(&bucket, &layers).await.unwrap(), catalog);
            assert_eq!(*Catalogs::default().read(&bucket, &layers).await.unwrap(), catalog);
            written.push(layers.last().unwrap().len);
        }
        let (whole, mean) = (written.iter().max().unwrap(), written[800..].iter().sum::<u64>() / 100);
        assert!(mean * 10 < *whole, "{mean} bytes for a change, and {whole} for all");
    }
}
