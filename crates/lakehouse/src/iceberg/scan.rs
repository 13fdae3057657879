//! Pairs a snapshot's data files with their deletes, by the specification's "Scan Planning".
//!
//! | deletes | apply to the data files |
//! | --- | --- |
//! | a deletion vector | that it names, unless that is newer |
//! | position deletes | that they name in their partition, unless those are newer or have a vector |
//! | equality deletes | that are older, in their partition; in all, if their spec has no partitions |

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::Result;

use super::manifest::{Content, Entry, Manifest};
use super::metadata::{Metadata, StoredSnapshot};
use crate::schema::Column;
use crate::snapshot::{DataFile, DeleteFile, Snapshot, Table, Vector};
use crate::storage::{Storage, read_each, url_of};
use crate::{damaged, unsupported};

/// The data files that some deletes may apply to: all, or those with one spec id and partition.
type Scope = Option<(i32, String)>;

/// The snapshot with this `id`, in the schema that it was written in; or by default the current one, in the current schema.
pub fn snapshot(storage: Arc<dyn Storage>, metadata: &Metadata, id: Option<i64>) -> Result<Snapshot> {
    let stored = metadata.snapshot(id)?;
    let schema = metadata.schema(id.and(stored).and_then(|it| it.schema_id))?.into();
    let mut entries = stored.map(|it| live_files(storage, metadata, it)).transpose()?.unwrap_or_default();
    entries.sort_by(|one, other| one.url.cmp(&other.url));
    let (data, deletes): (Vec<_>, Vec<_>) = entries.into_iter().partition(|it| matches!(it.content, Content::Data));

    let mut files = data.iter().map(|entry| data_file(metadata, entry)).collect::<Result<Vec<_>>>()?;
    let (mut shared, mut keys) = (BTreeMap::<Scope, Vec<DeleteFile>>::new(), BTreeMap::<_, Arc<[Column]>>::new());
    for entry in &deletes {
        let delete_file =
            |key| DeleteFile { url: entry.url.clone(), bytes: entry.bytes, sequence: entry.sequence, key };
        match &entry.content {
            Content::Data => {}
            Content::Vector(of, bytes) => {
                for file in named(&mut files, of).filter(|file| file.sequence <= entry.sequence) {
                    if file.vector.replace(Vector::Puffin { url: entry.url.clone(), bytes: bytes.clone() }).is_some() {
                        return Err(damaged(&metadata.source, format!("\"{of}\" has several deletion vectors")));
                    }
                }
            }
            Content::PositionDeletes(Some(of)) => {
                named(&mut files, of).for_each(|file| file.own_deletes.push(delete_file(Arc::default())));
            }
            Content::PositionDeletes(None) => shared.entry(scope(entry)).or_default().push(delete_file(Arc::default())),
            Content::EqualityDeletes(ids) => {
                if !keys.contains_key(ids) {
                    keys.insert(ids, ids.iter().map(|&id| metadata.key_column(id)).collect::<Result<_>>()?);
                }
                let is_partitioned = metadata.partition_spec(entry.spec_id)?.iter().any(|it| it.transform != "void");
                shared.entry(scope(entry).filter(|_| is_partitioned)).or_default().push(delete_file(keys[ids].clone()));
            }
        }
    }

    // A file that was written after a group's last delete, as by a compaction, doesn't need the group.
    let last_affected = |it: &DeleteFile| if it.key.is_empty() { it.sequence } else { it.sequence.saturating_sub(1) };
    let groups =
        shared.iter().enumerate().map(|(group, (scope, all))| (scope, (group, all.iter().map(last_affected).max())));
    let groups = BTreeMap::from_iter(groups);
    for (file, entry) in files.iter_mut().zip(&data) {
        let scopes = [None, scope(entry)];
        let own = scopes.iter().filter_map(|scope| groups.get(scope));
        file.shared_deletes = own.filter(|(_, last)| Some(entry.sequence) <= *last).map(|(group, _)| *group).collect();
    }
    files.sort_by(|one, other| one.shared_deletes.cmp(&other.shared_deletes));
    let shared_deletes = shared.into_values().map(Arc::from).enumerate().collect();
    let description = match stored {
        Some(stored) => format!("snapshot {} of \"{}\"", stored.snapshot_id, metadata.source),
        None => format!("\"{}\", which has no snapshot yet", metadata.source),
    };
    Ok(Snapshot { description, table: Table { schema, shared_deletes }, files })
}

fn live_files(storage: Arc<dyn Storage>, metadata: &Metadata, snapshot: &StoredSnapshot) -> Result<Vec<Entry>> {
    let manifests = match (&snapshot.manifest_list, &snapshot.manifests) {
        _ if snapshot.key_id.is_some() => return Err(unsupported("an encrypted Iceberg table")),
        (Some(list), _) => url_of(list).and_then(|url| Manifest::list(&url, &storage.read(&url)?))?,
        (None, Some(paths)) => paths.iter().map(|path| Manifest::unlisted(path)).collect::<Result<_>>()?,
        (None, None) => return Err(damaged(&metadata.source, "its snapshot has no manifest list")),
    };
    let mut entries = Vec::new();
    for (manifest, bytes) in
        manifests.iter().zip(read_each(storage, manifests.iter().map(|it| (it.url.clone(), it.bytes)).collect()))
    {
        entries.extend(manifest.entries(&bytes?)?);
    }
    Ok(entries)
}

fn data_file(metadata: &Metadata, entry: &Entry) -> Result<DataFile> {
    let spec = metadata.partition_spec(entry.spec_id)?;
    if spec.len() != entry.partition.len() {
        return Err(damaged(&entry.url, "its manifest doesn't have the fields of its partition spec"));
    }
    let identities = spec.iter().zip(&entry.partition).filter(|(field, _)| field.transform == "identity");
    let partition = identities.filter_map(|(field, value)| Some((field.source_id?, value.clone()))).collect();
    Ok(DataFile { sequence: entry.sequence, ..DataFile::new(entry.url.clone(), entry.bytes, partition) })
}

fn scope(entry: &Entry) -> Scope {
    Some((entry.spec_id, format!("{:?}", entry.partition)))
}

/// Those of some sorted `files` that have this URL.
fn named<'a>(files: &'a mut [DataFile], url: &'a str) -> impl Iterator<Item = &'a mut DataFile> {
    let first = files.partition_point(|file| *file.url < *url);
    files[first..].iter_mut().take_while(move |file| file.url == url)
}
