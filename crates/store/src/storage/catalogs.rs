//! Catalogs in the bucket, stored so that a change to one costs the same however many relations it has.
//!
//! A commit names one or two *layers*: a whole catalog, and what has changed since that was written. Once much has
//! changed, a whole one is written again. Whoever has read the first layer needs only the second of later commits.

use std::sync::Arc;

use seamline_core::catalog::Revision;
use seamline_core::{Catalog, Extent, ObjectName, Result};

use crate::Bucket;

/// The most relations that a second layer changes.
const MOST_CHANGED: usize = 32;

/// Reads and writes catalogs, and remembers the layers of the last.
#[derive(Default)]
pub struct Catalogs {
    /// Each with the catalog that it and those before it make.
    layers: Vec<(Extent, Arc<Catalog>)>,
}

impl Catalogs {
    /// The catalog that a commit's `layers` make. It is safe to cancel.
    pub async fn read(&mut self, bucket: &Bucket, layers: &[Extent]) -> Result<Arc<Catalog>> {
        let known = self.layers.iter().zip(layers).take_while(|((ours, _), theirs)| ours == *theirs).count();
        self.layers.truncate(known);
        for &layer in &layers[known..] {
            let revision: Revision = bucket.get_document(layer).await?;
            self.layers.push((layer, Arc::new(self.last().revised(revision))));
        }
        Ok(self.last())
    }

    /// Stores `catalog` under `name`, on top of the first layer of the last one if that saves much. Returns its layers.
    pub async fn write(&mut self, bucket: &Bucket, name: ObjectName, catalog: &Catalog) -> Result<Vec<Extent>> {
        let changes = self.layers.first().map(|(_, whole)| catalog.since(whole));
        let changes = changes.filter(|changes| changes.size() <= MOST_CHANGED.min(catalog.iter().count() / 2));
        let beneath = usize::from(changes.is_some());
        let layer = bucket.put_document(name, &changes.unwrap_or_else(|| catalog.since(&Catalog::default()))).await?;
        self.layers.truncate(beneath);
        self.layers.push((layer, Arc::new(catalog.clone())));
        Ok(self.layers.iter().map(|(layer, _)| *layer).collect())
    }

    /// The catalog that was last read or written, or else an empty one.
    pub fn last(&self) -> Arc<Catalog> {
        self.layers.last().map(|(_, catalog)| catalog.clone()).unwrap_or_default()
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
            let name = ObjectName { generation: Generation(1), writer: 0, sequence };
            let layers = writer.write(&bucket, name, &catalog).await.unwrap();
            assert_eq!(*follower.read(&bucket, &layers).await.unwrap(), catalog);
            assert_eq!(*Catalogs::default().read(&bucket, &layers).await.unwrap(), catalog);
            written.push(layers.last().unwrap().len);
        }
        let (whole, mean) = (written.iter().max().unwrap(), written[800..].iter().sum::<u64>() / 100);
        assert!(mean * 10 < *whole, "{mean} bytes for a change, and {whole} for all");
    }
}
