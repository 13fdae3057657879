# Without either copy of a manifest, not even a `DROP` got through

- **Showed as.** Each generation failed as it opened.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** A worker read its manifests before it saw any barrier.
- **Fix.** It opens without the manifest, and runs its first epoch if that drops all that the manifest may list. Otherwise it fails as before, and names the remedies.
- **What is left.** That is every table and view, and nothing else commits until then. A commit without the manifest would have its objects collected, which putting it back still saves. To go on beside it needs a stored mark for lost partitions, which counts, generated keys, offsets and the collector all heed. That was not built.
- **Cost.** None.
- **Tests.** `test_the_loss_of_both_copies_of_a_manifest_stops_only_what_it_lists`, `test_a_lost_manifest_is_given_up_only_with_all_that_it_lists`.
