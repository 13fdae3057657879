# One role's `view_cpu_limit` blocks all large writes to a shared table

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** A bulk load made a view trail whose owner has 0.02 cores. An admin's next `INSERT` of 200,000 rows then hung on an idle cluster, in three runs of three.
- **Likely cause,** from reading. `dataflow/src/runtime/pacing.rs` keeps a table under backpressure while any reader catches up on a bulk change, although the scheduler gives this reader no steps. The credit gate holds oversize writes without a bound.
- **Open.** No fix has been tried. A proposal: don't wait for views that are over their owner's limit, nor for their readers.
- **Tests.** `test_a_view_that_waits_for_its_owners_limit_holds_back_no_writer`, expected to fail.
