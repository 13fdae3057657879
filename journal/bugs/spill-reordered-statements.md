# A spill ran a statement after a later one

- **Showed as.** A string's `DELETE` that had matched nothing emptied the table, after a large `UPDATE` and large inserts.
- **Found by.** A tester of transactions, a model.
- **Cause.** Bulk statements run before the log. A spill turned the log's earlier statements into bulk ones, and put those last.
- **Fix.** A statement that found no rows leaves no entry. A string spills the log's statements before it adds a bulk one, and adding one takes away
  the bulk forms of those that remain (`gateway/session/held`).
- **Also checked.** A bulk load in a block spills too, and now gets `54000` where it would have changed the order.
- **Cost.** One more spill, if a bulk statement follows a change to the transaction's own inserts.
- **Tests.** `test_a_delete_does_not_take_the_rows_that_a_later_update_makes_match`.
