# Stored physical plans

## The problem

Every recovery lowered each view again, and matched the result to its state by number. Only unfinished views had a [fingerprint](fingerprints.md). So a release
with another lowering would crash or give wrong rows, and after a fix to a function, a row's retraction would no longer cancel its insertion.

## Options

| option | outcome |
| --- | --- |
| a fingerprint for every view, and a rebuild if it differs | not built: almost any work on the lowering would make all views unreadable. Rebuilding 901 views over only a million rows took 53 s |
| keep each release's lowering | not built: code that can never be deleted |
| send plans with the barriers, and edit them as indexes move | not built: each edit would be a second implementation of a part of the lowering |
| **the leader adds plans as it stores the catalog** | chosen |

Within one release lowering is a pure function of the catalog, so a stored plan matters only to a later release. Whatever lowers a view again today, such as a move to
a shared index, just drops its plan. A new leader compares each stored plan with its own lowering, and *pins* the views that differ. Their plans are then never dropped,
only linked, so they give up moving between indexes.

Versions of operators, functions, types and time zone rules are listed beside the plan, in the clear. Any node that reads the catalog thus finds all outdated
views at once without decoding a plan, so an operator that is gone needs no code.

## Cost

The benchmark's store with 901 views and two workers, in the development profile on a busy machine:

| | |
| --- | --- |
| the stored catalog | 0.80 MB without plans, 1.71 MB with them, each compressed by zstd |
| from taking over the log to starting a generation, with the comparison of all plans | 0.18, 0.33, 0.29 s |
| from starting all nodes to the first `FLUSH`, with no load | 0.87, 0.80, 1.15 s |

Every change of leader pays for that comparison, since nothing reliable tells one build from another.

## Testing

A test can't run two releases in one process, so `semantics::pretend` makes a thread act as a later one: it renumbers arrangements, reverses keys, or revises an operator.
The simulation's seeds from 8,000,000 on do that at a restart of all nodes, amid backfills, replacements and `ALTER TABLE`. In all other seeds it
asserts that no leader finds a plan to pin, which shows that linking gives just what lowering does.

## The pause

Two workers of two threads on a folder carried `seamline bench --connect ... --rows 5000000 --rate 25000 --standing 900 --scenario steady`. Three times, all nodes were killed 0.8 s after a commit
and started again on their folders, with the same release build. From that commit until a reader saw the first new one took 1.36, 1.23 and 1.32 s, and all 900 views were still ready.
That doesn't include producers' reconnecting or catching up, nor a release that pins plans. The upgrade from `0a942d44`, which builds every view again, was not timed under this load.
