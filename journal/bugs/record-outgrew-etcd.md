# A commit's record that outgrew etcd stopped all commits

- **Showed as.** `request is too large`, for good, once thousands of views failed or trailed.
- **Found by.** A reading of the code, by a model.
- **Cause.** An entry was one value in one request.
- **Fix.** A value that etcd refuses is stored in parts, and the key is swapped to their name (`store/log/etcd.rs`).
- **Also checked.** A pointer to the copy in the store would have made reads of the log depend on the store. Shrinking each list in the record would only have moved the limit.
- **Cost.** A request for each part.
- **Tests.** `test_a_commits_record_fits_etcd_however_many_views_fail`, `etcd_keeps_the_contract`.
