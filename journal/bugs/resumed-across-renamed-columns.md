# A subscriber resumed across renamed columns, and wasn't told

- **Showed as.** After `price` had become `price_old`, and `price_new` `price`, `SINCE` gave retractions whose `price` was the other column's.
- **Found by.** A tester of clients and connectors.
- **Cause.** Every other change of a table's name or columns ended its history, and `RENAME COLUMN` did not.
- **Fix.** It does, so the subscriber gets `72000`.
- **Cost.** Its sinks compare all rows after such a rename, as after any `ALTER TABLE`.
- **Tests.** `test_a_subscriber_does_not_resume_once_columns_have_other_names`.
