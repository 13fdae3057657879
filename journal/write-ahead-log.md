# A write-ahead log for views' small changes

**Problem.** Under 900 views each commit wrote about 1,040 runs on each worker, most of a few rows. A run is packed, flushed, listed in a manifest, decoded and fetched by two
neighbours, and merged, which costs about the same whatever its size. [The profile](cost-of-an-epoch.md) put that at 45% of a small data epoch, and taking bundles apart at 7% more.

## Why a change had seemed to get dearer

`seamline bench --scenario steady --standing 900 --workers 2 --threads 2 --rows 5000000 --rate 25000`, one run each:

| | a data epoch, ms | commits a second | bytes a change | MB a commit | µs a change |
| --- | --: | --: | --: | --: | --: |
| `7216076e` | 277 | 0.89 | 476 | 13.4 | 38.4 |
| `b02f6ae4` | 184 | 1.17 | 536 | 11.5 | 32.0 |

A commit had got cheaper. But data epochs are spaced by their own length, so they came a third more often, and paid each view's fixed cost that much more often.
The rise in time did not show again.

## Options

| design | for | against |
| --- | --- | --- |
| Hash tables for hot state | saves lookups, a fifth of a change | It saves no run. Most keys are seen once, and it is cold after a failover. |
| One arrangement for a fused group, with a column for the view | moves, damage and reads need nothing new | Each row is still sorted, packed and merged at once. A view that is dropped or settled has to be cut out. |
| Records in the manifest's own object | no new case of damage | That object is stored twice, which by an estimate adds 90 bytes to a change. |
| A run that stands for one view's part of a bundle | readers need nothing new | Caches go by extents, and each view still has an entry in each manifest. |
| **A record as an ordinary run of one row, which manifests list with the arrangements that it names** | caches, checksums, holds, backups and second homes take it as it is | A read unpacks its view from up to eight records. A lost record needs a stand-in. |

The last was built, in two steps:

1. **Bundles** for arrangements that the epoch doesn't read, which are pending totals and the rows of filters, are stored as they come. The fold sorts eight commits' keys at once.
2. **Small blocks** of all other arrangements of views join the same record, and stay in memory as runs until the fold.

Three things needed care:

- **Overflow.** A view's totals may be pending only while no sum can overflow. Each view's part of a bundle now has the bit length of its largest sum in its header.
- **Atomicity.** An arrangement's runs and its logged rows lie under its one lock. So a flush that meets a fold halfway lists each arrangement right, and needs no lock on the log.
- **Damage.** Recovery goes on without a record that it can't read, and keeps listing it. The owner gives each of its arrangements a run that fails to read, and tries the record again at each fold.

## Measured

FIGURES

## Wrong guesses, and what is left

LEFT
