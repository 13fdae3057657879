# A truncated view's state was rewritten at nearly every commit

- **Showed as.** Under 900 views and a sliding window, a change went from 32 to 64 µs in 23 minutes, and from 737 to 5,588 written bytes. Under one `max`, once half of a million rows had been updated, a commit of ten rows wrote 4.8 MB. It wrote 8 kB if the view was older than its rows.
- **Found by.** A model's profile of the benchmark's `sliding` variant.
- **Cause.** The retraction of a row that the scan had dropped was stored, and had nothing to cancel. Compaction merged all of an arrangement whenever a quarter of its rows were retractions, and that was still so after the merge.
- **Fix.** Merges drop the rows beyond a fence, and the policy counts only retractions that may cancel. [The options and figures](../rewritten-state.md).
- **Elsewhere.** The policy also rewrote wide rows for each few narrow changes, and moved idle runs from one dying object to the next. Both are fixed.
- **Upgrade.** No stored form changes. An existing view stops rewriting at once, and sheds its dead rows at its next whole merge.
- **Tests.** `crates/store/tests/compaction.rs`, the last two of `tests/views/test_truncation.py`, and three planted mistakes with `fence` in their names.
