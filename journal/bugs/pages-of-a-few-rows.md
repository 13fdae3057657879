# A read after a very large batch took many minutes

- **Showed as.** `test_an_open_stream_survives_an_added_column_with_a_default` took 90 s at best, and at times over 360 s, in a `SELECT` over a million rows.
- **Found by.** A test of the suite.
- **Cause.** A batch that is worked on in pieces leaves hundreds of runs, each with a stretch of keys to itself. A page shares its rows out among the runs by
  their average density, so the one run that had rows at that place could give only a few. And each page looks at every run.
- **Fix.** A page that comes out under an eighth full is found once more, with the shares that the runs really had in it (`Trace::page_of_rows`). That test takes 22 s.
- **Also checked.** Reads, backfills, rescans and edits all find their pages there. A page is no larger than it could be before.
- **Cost.** A short page is searched for twice.
- **Tests.** `pages_are_full_although_each_of_many_runs_has_a_stretch_of_keys_to_itself` in crates/store/src/read/tests.rs.
