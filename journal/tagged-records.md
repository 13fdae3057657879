# Tagged records

## The problem

Metadata was stored with `postcard`, by position, so the definitions of about 80 types *were* the format. Each new field raised the version, 24 times before the
first release, and each new version refused the old store and its backups. Column types were stored by their place in Arrow's enum.

## Options

Only the last was built and measured. The others were judged by reading.

| option | to add a field | why not |
| --- | --- | --- |
| Protocol Buffers, with `prost` | a field in a second type, and in two conversions | a twin for each of 80 types, most of them enums or maps with compound keys |
| MessagePack or CBOR with names | one line | each of a manifest's thousands of entries would spell about twenty names, several times its own size |
| `postcard`, with a description of each release's types | one line | free at run time, but a wrong description misreads silently, and one is needed for every release |
| **names spelt once for each document** | one line | chosen. It is 500 lines of our own |

A record refers to its list of names by one number. An unknown field is an error and isn't skipped: an older binary never reads a newer store, so an unknown
field can only be a rename that would otherwise lose a value.

## Cost

`cargo run --workspace --example records STORE`, on the benchmark's store with a million rows and 901 views. It is the quickest of 50 runs, in the
development profile (`opt-level = 1`) on a busy machine, so trust the bytes more than the times.

| | bytes: by position | tagged | to write | | to read | |
| --- | --: | --: | --: | --: | --: | --: |
| an entry of the log | 302 | 789 | 0.7 µs | 3.3 µs | 1.8 µs | 2.4 µs |
| the catalog | 727 k | 798 k | 1.9 ms | 8.0 ms | 4.4 ms | 6.6 ms |
| a whole manifest, with all its runs spelt out | 727 k | 846 k | 3.1 ms | 8.2 ms | 5.6 ms | 6.8 ms |

Names cost 230 to 500 bytes for each document. That is more than many blocks have in all, so footers stay by position, under a version of their own. Our numbers for
types are those that Arrow's enum had at the first release, so no block changed by a byte.

## Reading the first release

The third option serves here, once. A frozen description turns its bytes into a tagged record, so that decoder knows none of today's types.

Nothing is converted in place. Every node migrates the catalog as it reads it, and the leader's first commit stores the result. So there is no half-migrated state for a crash to leave.

## What went wrong

- The bucket's copy of a log entry is named by the checksum of its bytes, and was looked for by encoding the entry again. Across formats that never matches, so
  a miss now compares the decoded copies of that number.
- Recovery was made to keep only the state of running views, and at first dropped the clock's backlog too. Six of the simulation's first sixty seeds failed.
- It then kept the state of shadows that the migration had dropped, and panicked. The sample store has no shadow; the simulation's upgrades found it.
