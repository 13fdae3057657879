# `FILTER` guarded only an aggregate's first argument

- **Showed as.** A division by zero, or a failed cast, for a row that `FILTER` leaves out.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The filter made the first argument NULL, and left the other arguments and the keys of the order to be computed for all rows.
- **Fix.** It guards every operand.
- **Also checked.** `WITHIN GROUP`, `DISTINCT`, the statistics of pairs, windows, and subqueries among the operands.
- **Cost.** In a read, ordered aggregates with different filters no longer share one sort.
- **Tests.** `test_filter_guards_all_of_an_aggregate`; `cases/groups.txt`.
