# From its second execution, a query ignored `LIMIT try_cast($2 AS int)`

- **Showed as.** The first execution in a session gave three rows, and later ones all. `OFFSET` always gave the first page.
- **Found by.** A tester, a model.
- **Cause.** The binder evaluates a count, and relied on the error of a parameter without a value to give up the generic plan. `try_cast` turned that error into NULL.
- **Fix.** The evaluator refuses an expression with a parameter before it evaluates any of it, so no handler sees that error.
- **Also checked.** Every other evaluation of a constant while binding or planning goes through the same entry: frames, series, time windows, bands and OIDs. `pg_input_is_valid` and `json_value` had the same fault.
  A frame's offset was taken for NULL while its statement was described, so `ROWS $1 PRECEDING` got `22004`.
- **Cost.** One walk of the expression for each batch.
- **Tests.** `test_a_count_from_a_tried_parameter_holds_in_every_execution`.
