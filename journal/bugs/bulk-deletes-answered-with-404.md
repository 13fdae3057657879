# No garbage was deleted from a bucket that answers `DeleteObjects` with 404

- **Showed as.** The store grew without end, and nothing was logged.
- **Found by.** A tester, a model.
- **Cause.** That answer was taken for keys that were gone already.
- **Fix.** Only a plain `DELETE` is excused so. Any failure in bulk leads to those.
- **Cost.** None.
- **Tests.** `test_garbage_is_deleted_although_the_bucket_refuses_some_requests`.
