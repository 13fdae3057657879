# An Iceberg sink deleted what it was told to keep

Found by two testers, both models, on 0.33.0.

| showed as | cause | fix |
| --- | --- | --- |
| A branch lost the ancestors that its limits keep, and `history.expire.*` had no effect. | Only each ref's head was spared. | Expiry follows the specification's retention policy. |
| The limits of `main` became null. | To set a branch is to set its limits. | The request repeats them, from a load just before it. |
| A tag that was set during a round vanished with its snapshot. `gc.enabled = false` came too late as well. | The snapshots to expire were chosen when the round began. | Expiry is a request of its own, after a fresh load. What is set while a request is on its way is [put back](../iceberg-sink-readers-and-owners.md). The property is read again before each 500 deletions. |
| With `snapshots` left out of a commit's answer, all of the table's files were deleted. | The answer was taken for the whole table. | Only a fresh load decides, and it must agree with the table's metadata file. |

- **Elsewhere.** An answer with only some snapshots, without `refs`, or without sequence numbers did like harm. A load without the current snapshot made the sink take the table for empty.
- **Cost.** One more load of the table for each commit. For each batch of expired snapshots, one more request, three loads and two reads of the metadata file.
- **Tests.** `test_the_limits_of_branches_and_of_the_table_are_kept`, `test_what_is_set_during_a_round_is_kept`, `test_a_tag_that_an_expiry_has_met_outlasts_a_crash`, `test_no_file_is_deleted_once_the_table_forbids_it`, `test_no_odd_answer_of_the_catalog_deletes_a_live_file`.
