# Work that is written, and not in the product

Six changes were finished after this release was frozen. Nobody but their authors has tried them, and the whole test suite has run on none.
Their commits are in the history, by a merge that changed no file. So `git merge` ignores them; apply one with `git diff BASE TIP | git apply --3way`. Each brings its own entry for this journal.

| change | base | tip | state |
| --- | --- | --- | --- |
| An Iceberg sink | `6d2ade13` | `91e57c7b` | Its 16 tests pass. Only SeaweedFS's catalog was tried. |
| Newer psql and pg_dump, PgBouncer, Sequelize, TypeORM, and numbers in exports | `6b3a1ba2` | `f7b2c445` | Its tests pass. It has `./test` install much more, at an unmeasured cost. |
| Recursive views, unrolled to at most 128 levels | `6d2ade13` | `47c9abed` | Format 33. A change to a deep view takes 170 ms. The simulation's seeds no longer reach `SlowWorkerLeftOut`, which fails their test. |
| Backfill-only workers sort, store and merge | `3ab746db` | `a342c81c` | The owners' share of the processor time falls from 42 to 50% to 17 to 38%. The time to ready is unmeasured. |
| Epochs go first on a starved worker, and second homes warm while views are late | `6b3a1ba2` | `98bff345` | For [slow hosts](day-on-24.md#what-stands-in-the-way), but not shown to cure them. No timed test has run. |
| The smallest runs merge later | `6b3a1ba2` | `c91d4584` | 8 to 28% fewer bytes. **Two tests of the load rules fail,** for an untraced cause. |
