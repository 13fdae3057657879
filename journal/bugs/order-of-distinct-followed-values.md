# `json_agg(DISTINCT ...)` listed a followed enum or collated text in another order

- **Showed as.** `jsonb_agg(DISTINCT name)` in the collation `en` was `["B", "a"]` here, and `["a", "B"]` upstream.
- **Found by.** A tester of clients and connectors.
- **Cause.** The check of that order passed over the types that Seamline lacks, and over any argument but the first.
- **Fix.** Each argument of such an aggregate must be one that `ORDER BY` would take.
- **Cost.** These calls get `0A000`, even where the orders agree. A cast to text, or `COLLATE "C"`, allows them.
- **Tests.** `test_distinct_values_are_aggregated_in_upstreams_order_or_not_at_all`.
