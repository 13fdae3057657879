# A sink let `money`, `"char"` and `jsonb` cut its text

- **Showed as.** `'1.505'` arrived as `$1.51`, `'ab'` as `a`, and `{"a":1, "a":2}` without its first member, while the sink said `running`.
- **Found by.** Not recorded.
- **Cause.** A value is compared in a wider type that reads the same text, and these three have none.
- **Fix.** What each must keep is compared as text: the significant digits, all of it, or the number of strings (`essence` in `sink/statements.rs`).
- **Also checked.** Domains, arrays, `json` into `jsonb`, and numbers into `"char"` were wrong too. Spaces, escapes and the order of keys are no loss.
- **Cost.** The receiver goes over each such value again, which for `jsonb` takes about as long as parsing it (a regular expression took 30 times that). A sink with one that is cut is now `down`, until the value is gone.
- **Tests.** `test_a_value_that_the_receivers_type_would_change_holds_the_sink`.
