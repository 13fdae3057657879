# A Debezium update replaced a large value with one that its `before` had made up

- **Showed as.** An update whose `after` omitted a large `note`, and whose `before` had `""` there, stored the empty text.
- **Found by.** A tester of clients and connectors.
- **Cause.** An omitted value was [taken from `before`](debezium-updates.md). But PostgreSQL may log an old row with only its identity's columns, as when those are large, and Debezium then gives each other
  `NOT NULL` column its default, or an empty value (`convertValue`). That is from its source; we didn't run it for this.
- **Fix.** Only a key's values are taken from `before`. Any other stays as it is stored.
- **Left open.** The stored value is stale if an update that changed it was rejected. A true `before` used to cure that, but the made-up one needs no reject, and so was the worse bug.
- **Cost.** Such an update takes a lookup, and is rejected if there is no stored row, even if its `before` is true. That is rare, as Debezium itself copies a true old value to `after`; some releases failed to for arrays.
- **Tests.** `test_an_omitted_value_is_not_taken_from_a_before_that_debezium_made_up`.
