# Testers who knew only the promises

At `c140bf4` the suite, the simulation, the fuzzers and [the outside check](outside-check.md) had stopped finding wrong answers. Five testers were then given the code, the promises and the lists of known bugs, and
a part each: the core, clients and connectors, the operator's tools, every promise, and the latest fixes. A find counted only on the unchanged program, with its nodes as processes, if it repeated, and passed without its trigger.

**They reported some 26 finds within an hour, among them lost rows and wrong answers.** Their faults under load found none: 1,418 by the tester of the promises, and several hundred by the others. Nearly all came from reading
the code for a way to break it, and lay at the edges: sources, sinks, mounts, moves, and what a statement answers. Each has [its entry](bugs/README.md), or is a [known issue](../docs/known-issues.md).

Each group of fixes then went to a new tester, and so did the fixes of what those found. **Every one of those testers found more,** and many finds were regressions. Three changes were undone. So the testing ended for lack of time,
and not of finds, and more bugs must be expected in the same places. Nobody else has tested the last two undoings.

## Later rounds

Two more rounds went the same way, at `f7367f9` and `1b1b45d`. Their testers reported some 25 and 15 finds, and those who then attacked the fixes about 30 more, a third of them regressions. Again no fault under load lost a row or gave a wrong one
([the counts](outside-check.md#at-1b1b45d)). Most finds lay in sinks, in upstreams of other encodings, in Debezium's messages, and in copies and backups of a store. The last testers still found some.
Nobody else has tried to break the last two changes, of a line each: which errors of a sink's updates are passing ones, and damage to the version in a backup's entry.

## Leads

These were from the code, or had been seen once. [What came of them](#what-came-of-the-leads) is below.

- **Stores.** A node whose own folder is full writes no note of its store.
  `up` forgets the notes if `<dir>/store` vanishes, as an automounted one can. A hard-linked copy at a path that was once an alias may pass for the original.
- **A rebuilt log.** An old site still lets in a user who was dropped on the new one. A read may wait without end if the log's generation falls. A late duplicate of a `PUT` may renew its lease. Of two rebuilds at once, the first may report success for what the second has fenced.
  The status could not be read in an outage of the store that began just after a `CREATE VIEW`.
- **Sources.** A copy that is adopted by mistake may take the slot while the original isn't reading it. A Kafka user without rights to the group gets no rows, and its table is `down`.
- **Subscribers.** One that resumes can skip readable commits just after its view has trailed.
- **From the later rounds.** A lost or garbled `marker` makes a cluster take itself for a copy. `restore --key-file` is ignored. An `ADOPT SOURCES` that is repeated after an unknown outcome takes an earlier original's sources too. `rebuild-log` refuses if the winning copy is lost and a rival's remains, and checks data objects only by name.
  A sink's trigger that raises an error has all rows sent with each retry. An unlogged load that commits during a check, and is truncated before the next, may be missing from one epoch. A `Cancel` that is sent again might meet a reused id.
  With a sink into the followed database, a source's offset stayed a few bytes behind for 20 s. A portal that was never run is gone after `ROLLBACK TO`, and a blank `char(n)` is cast to an empty `"char"`.
- **Differences from PostgreSQL.** `lead(100 / x, 600, 0)` raises errors of rows that PostgreSQL doesn't evaluate, and a `RANGE` whose end overflows a float gives `22003`. `ON CONFLICT DO UPDATE ... WHERE false` gives `21000` for repeated keys.
  `ADD a ..., DROP a` runs in its written order. A portal takes its snapshot at Execute. `COPY` reads `\.` within a line otherwise. A parameter of a type that Seamline lacks is read as its column's. A string in the line after a
  dollar-quoted one is accepted. `SHOW CREATE` of a view with `NATURAL JOIN` can bind otherwise after `ADD COLUMN`. A few errors have other codes.

## What came of the leads

| outcome | leads |
| --- | --- |
| Real, and fixed with a test | A full folder's missing note; `up` forgetting notes; a late `PUT` that renews a lease; two rebuilds at once; `restore --key-file`; a repeated `Cancel` that met a reused id; the subscriber that skipped a commit; the unlogged load during a check; the order of `ADD` and `DROP`; `\.` in `COPY`; both portals; a parameter of a missing type; the string after a dollar-quoted one; `SHOW CREATE`; the blank `char(n)` |
| Reproduced, loud, and undone by a documented step | A lost or garbled `marker`; a hard-linked copy; a copy that is adopted by mistake; a repeated `ADOPT SOURCES` |
| Reproduced, and an error that changes nothing | `lead(100 / x, 600, 0)`; a `RANGE` that overflows; `ON CONFLICT ... WHERE false` with a repeated key |
| Reproduced, and harmless | The offset that stays behind: an open transaction ends the written log inside a record |

The rest were at first only judged from the code. A model later tried each on `f5b0a632`. All reproduced, and none lost a row or gave a wrong one.

| lead | what happened | outcome |
| --- | --- | --- |
| A read after the log's generation has fallen | It waited until a coordinator was started. | Fixed: `57P03`, which says to start one |
| A Kafka user without rights to the group | The table was `down` and unreadable, with a mock broker's refusals. | Fixed: it follows its topic |
| The status in an outage just after `CREATE VIEW` | `57P03` from every worker. | A [known issue](../docs/known-issues.md) |
| The old site's dropped user | It logged in and read `seamline.nodes`. Reads, writes and DDL got `57P03`. | That takes a false `--old-site-is-off` |
| `rebuild-log` with only a rival's copy | It refused, and so did `up`. With the winner's copy put back, all rows were there. | Part of the known issue about lost copies |
| `rebuild-log` over a garbled or shortened object | It succeeded. That table gave `XX001` until the object was put back, and another was readable. | As for any damage |
| A sink's trigger that raises an error | The sink was `down`, and no part of the epoch arrived. Without the trigger it caught up, and all 20,000 rows kept their own column. | Only costs time |

## Files as people save them

A model gave `COPY`, psql scripts, certificates, keys and the admin's password some 250 variants of clean files: other line ends, blank lines, titles, separators, and spellings of numbers and dates.
`COPY` refused lines that end in a carriage return alone, which PostgreSQL reads. Now it reads them. It also skips a byte-order mark, which PostgreSQL stores in the first value, where nobody sees it.
Blank lines, other separators and bad values give an error with their line. As in PostgreSQL by default, `01/02/2024` is in January, and a row of totals is a row.
