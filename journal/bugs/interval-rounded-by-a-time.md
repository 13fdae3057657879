# A sink let a time column round an interval

- **Showed as.** `00:01:02.6` was committed to a `time(0)` as `00:01:03`.
- **Found by.** A tester of clients and connectors.
- **Cause.** Values were compared only if both types were of one category, or the sink's was a string. Intervals and times are of two.
- **Fix.** An interval that goes to a time is compared as a string would be.
- **Cost.** Such a sink is `down` while it has such a value.
- **Tests.** `test_a_value_that_the_receivers_type_would_change_holds_the_sink`.
