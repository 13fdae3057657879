# An edit could be postponed for as long as others kept coming

- **Showed as.** Beside 150 clients of one worker that each repeated an `UPDATE` with a scan, an `UPDATE` of one key through another worker took 10 s, and some of those clients got one turn while others got seven.
- **Found by.** Not recorded.
- **Cause.** An epoch's edits share a second, and ran in the order of the workers that admitted them. So the same ones were last in every epoch.
- **Fix.** An edit counts how often it has been postponed. An epoch takes by turns the one that has waited longest and the newest (`dataflow/write/rest.rs`). That `UPDATE` now takes 0.3 s.
- **Also checked.** Edits that wait for memory or for a search count too. Only statements that run at once change places, as each client waits for its commit. The commits of a rest now give edits a quarter of the work that they did, as they added to the staleness of the long epoch beside them.
- **Cost.** An edit has a new field on the wire.
- **Tests.** `an_edit_that_has_been_postponed_goes_ahead_of_newer_ones` in `dataflow/tests/engine`, and `the_edits_that_have_waited_longest_take_turns_with_the_newest`.
