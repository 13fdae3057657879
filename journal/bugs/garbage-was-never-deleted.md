# No garbage was deleted while listings failed, or on a bucket without `DeleteObjects`

- **Showed as.** A table of one row had a thousand objects after 300 commits.
- **Found by.** Testers of progress and of the operator's tools, both models.
- **Cause.** Listing, judging and deleting were one round, which any failure ended. Every deletion was a `POST ?delete`.
- **Fix.** Listings run beside the rounds, and what is condemned is deleted whatever else has failed (`node/coordinator/collect`). A bulk deletion that fails is followed by plain `DELETE`s (`store/bucket/delete`).
- **Also checked.** The copies of the log's entries are deleted the same way.
- **Cost.** Objects that only a listing finds may stay a second longer. Such a bucket gets one futile request for each 16 objects.
- **Tests.** `tests/storage/test_garbage.py`.
