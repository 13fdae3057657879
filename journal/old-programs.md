# What is kept for old programs, and what the build drops

A review listed five things as debt for old programs, and four ways to shorten the first build. The rule: a program that follows the user documents of 0.30.0 keeps working, unless users gain by breaking it; and no code stays only so that old programs run.

| the review's item | decision | why |
| --- | --- | --- |
| `atomic_blocks = off` | deleted in 0.31.0 | It kept the first release's half-made transactions. |
| The error that `backup` ignored for old servers | deleted in 0.31.0 | Such a backup could lose its commit while it ran. |
| Flight streams without a fencing token | kept | They are today's simplest way to send rows, and need no round trip first. The known issue that they caused is gone: once a producer has had a token, its streams without one are refused. |
| A coordinator that finds nodes of an earlier release doesn't upgrade the store | kept | It serves no old program. It stops one new binary, started by mistake, from halting a running cluster for good. An explicit upgrade command would need the same check, and would add a step to every upgrade. |
| The guess in `mark_a_replica` | kept | It is part of opening a store of 0.27.0 or earlier, and so a migration. |

## The first build

DataFusion's `sql` feature served only to import `sqlparser`, and nothing called the scalar functions of its five `*_expressions` features. All six are off, and `sqlparser` is a dependency of ours.
A clean `cargo build --release` then took 92 minutes of processor time, in one run on a crowded AMD EPYC. The earlier estimate was two hours, by no like measurement, so the gain is not known.
Lowering reads straight to physical plans, which would drop DataFusion's optimizer and catalogs too, was not tried.
