# An Iceberg sink's other readers, and its table's owner

## The problem

The [sink](iceberg-sink.md) was built for readers of whole snapshots, and for a table that nobody else touches. Testers of 0.33.0, all models, showed three gaps:
[incremental readers missed rows](bugs/iceberg-sink-hid-inserts-from-incremental-readers.md), [expiry overrode the owner](bugs/iceberg-sink-deleted-what-it-was-told-to-keep.md), and [damage spread](bugs/iceberg-sink-copied-damage.md).
Only the chosen options were built, so the others' costs are reasoned. All was tried with SeaweedFS's catalog alone.

## The choices

| question | chosen | what lost, and why |
| --- | --- | --- |
| A compaction beside new rows | A `replace` and an `append` in one request. | One `append` that also removes files: the specification forbids it. Two requests: a second unconfirmed commit to keep track of, though a catalog that takes one snapshot at a time would need it. |
| New rows in a write of all rows | The old rows go into a `replace`, and the new into an `append`. The retained changes tell them apart, or else the last snapshot's files. | An `overwrite`, as before: each lost file, long outage or upgrade would have hidden rows. Keeping the old files where they are sound: a second path, and those of 0.33.0 can't be trusted. |
| Where a checksum goes | Into the file's name. Each file is named by the one above it, up to the catalog. | Parquet's page checksums: they leave out the footer, and Avro. A field in the manifest: not in the specification, and the manifest needs one too. |
| Files without a checksum | All are replaced at the first round. | Replacing each when it is first read: the manifests are read at each commit anyway. |
| A tag that races with an expiry | Each request notes in a property which metadata file it was made for, and the table's `metadata-log` shows the state that it met. What that state wanted kept is added again, before any file is deleted. | A requirement: the protocol has none for "no new ref". Only a fresh load: it leaves a round trip, which a slow catalog stretches. Deleting files a batch later: the files would stay, but the tag would still be gone. Remembering the request in memory, as at first: a crash just after it lost the tag, and it took more code. |
| Trusting the catalog's description | It must agree with the table's metadata file. If that is out of reach, it must have each snapshot that its refs and its log mention. | Checking only for the new snapshot: the protocol also allows a list of just the snapshots that refs name. |
| A branch without limits | Iceberg's default of five days, except on `main`. | Only its head, as before: a branch is made for its history. Five days on `main` too: 7,200 snapshots at the default interval. |

## What is left

- A snapshot that is put back gets a new sequence number and time, as a catalog takes no old ones.
- Without the changes, the old rows' hashes go into the ledger, at up to 96 bytes each in an eighth of `--memory`. A larger table takes one pass for each slice. Sorted hashes would take a sixth of that.
- A flipped bit in a file that the sink never reads again stays there, for readers to find.
- A tester, a model, read that another program's expiry of the sink's last snapshot makes the next commit an `overwrite`, which incremental readers miss. Nobody has run that case.
