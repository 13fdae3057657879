# The mark of a known issue excused any failure

- **Showed as.** A marked test passed with a dead node. None of the 57 could fail for a panic or a wrong row, and the 41 that weren't strict couldn't fail at all.
- **Found by.** A model that reviewed the tests.
- **Cause.** The mark was pytest's `xfail` without `raises`, which also covers set-up and teardown. The benchmark had one exit code for late and for wrong, and ended at some missed limits before it had checked any view.
- **Fix.** The mark excuses one exception, which only `shows_bug` raises, for the one assertion or SQLSTATE that it surrounds. Tests of time first wait for their work and check its result, and judge the time last.
  `seamline bench` and `seamline chaos` exit with 3 if they were only late. The benchmark notes a missed limit and goes on, without its load if views don't catch up under it.
- **What it uncovered.** The view over rows that begin alike for megabytes doesn't just take too much memory: it trails for over a minute, and then fails.
- **Also checked.** `test_documents` compares the known issues with the marked tests by name, those in Rust too, and allows no other `xfail`.
- **Cost.** A late run of the benchmark is no longer cut short, so its test takes longer.
- **Tests.** `test_the_mark_excuses_only_what_shows_the_bug`, `test_a_run_fails_at_over_five_seconds_unless_told_otherwise`, `late_and_wrong_get_different_verdicts_and_the_last_lines_say_why`.
