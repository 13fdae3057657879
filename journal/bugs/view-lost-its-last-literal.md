# A view that ended with `interval(0) '1 day'` could not be read

- **Showed as.** `42601` at each read.
- **Found by.** A tester of rights, a model.
- **Cause.** Its text was taken up to the last token, but those had been reordered.
- **Fix.** It is taken from all of its tokens.
- **Also checked.** Defaults and functions already were.
- **Cost.** A view from before has lost that literal, and must be created again. Its error says so.
- **Tests.** `test_a_view_may_end_with_an_interval_of_a_precision`.
