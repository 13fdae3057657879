# A load into a keyed table is thrown away if a worker leaves at its end

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** After the files have been read, a drain or a kill of another worker makes `COPY` wait for 6 s and get `57P03`. With commits a second apart, that happened in ten runs of ten. No data is wrong.
- **Likely cause,** from reading. The commit makes a second staging table (`gateway/src/session/held/commit.rs`), which a new generation drops. `finish_load` is outside the loop that starts a load over.
- **Open.** No fix has been tried. A proposal: make that table again and repeat the commit, as the staged rows are still there.
- **Tests.** `test_a_load_into_a_keyed_table_outlasts_a_worker_that_leaves_at_its_end`, expected to fail.
