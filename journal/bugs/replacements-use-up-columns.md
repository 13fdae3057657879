# A view with a reader can be replaced with other columns only so often

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** The 15th such replacement of a view of 101 columns gets `54011`, as does the 79th of one of 21.
- **Likely cause,** from reading. `sql/src/bind/statement/alter.rs` keeps each dropped column as NULLs, and never reuses its place.
- **Open.** No fix has been tried. A proposal: reuse those places.
- **Tests.** `test_a_wide_view_can_be_replaced_again_and_again`, expected to fail.
