# Credentials, compactions and parts

All three were found by reading the services' documents and the client's source.

- **A failed refresh of S3's token failed every request,** though the old token had five minutes left. Refreshes now run in the background, and
  requests use the last token for that long. `test_s3.py`: `test_a_token_that_cannot_be_refreshed_is_used_while_it_is_valid`.
- **A refused compaction of etcd was only logged.** Current versions let only root compact, and a full etcd stops commits. It is now the leader's `error`
  in `seamline.nodes`, with the remedy. `test_etcd.py`: `test_a_refused_compaction_is_shown_to_operators`.
- **An export's parts were as large as its row groups,** and R2 takes only parts of one size. They are now cut to half a row group's limit, and 5 MiB at least.
  `test_s3.py`: `test_an_export_has_parts_of_one_size`.
