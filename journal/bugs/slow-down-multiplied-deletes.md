# `SlowDown` multiplied deletions, and `InternalError` passed for damage

- **Showed as.** Under a limit of 700 writes a second, 10,000 garbage objects took 97,700 requests in the place of 652. While half of the
  key prefixes answered 500 for 25 s, statements failed with "object is unreadable".
- **Cause.** Three places each read errors in their own way. The deleter took any failure for a store without `DeleteObjects`, and sent every key
  again singly. The reader took any status from 400 to 500 for a refusal, though S3 also gives 400 for an expired token or a throttled key service.
- **Fix.** `bucket/failure.rs` classifies each error once, by its code before its status. The deleter sends only the failed keys again, and
  slows down by their share of a round. (Halving at any failure would all but stop it on a store that fails one key in a hundred.) It remembers a store that lacks bulk deletes.
- **Not chosen.** Never to count a 500 as damage. A gateway that answers 500 for a bad sector would then stall a view's upkeep for good. So a
  metadata replica is read at once, and ten minutes of such errors for one object are a refusal.
- **Result.** 10,000 objects under that limit now take about 500 requests.
- **Tests.** `test_s3.py`: `test_slow_down_on_a_bulk_delete_adds_few_requests`, and the two after it.
