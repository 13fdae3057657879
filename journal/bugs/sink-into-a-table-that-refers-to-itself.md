# A sink into a table that refers to itself was down after an update of a parent

- **Showed as.** With `boss int REFERENCES emp` in the receiving table `emp`, renaming a boss left the sink `down` with a violation of that key.
- **Found by.** A tester of clients and connectors.
- **Cause.** A table with no data of its own has its rows deleted by one statement and inserted by the next, and the key was checked in between.
- **Fix.** With such a key, one statement does both. `ON DELETE RESTRICT` allows not even that, so with it rows are updated, as when other tables refer to them.
- **Also checked.** Other tables keep the two statements: after one, a cascade would take the rows that it had just inserted.
- **Cost.** A table that refers to itself with `RESTRICT` has the limits of updates: they take the right to `UPDATE`, and can't exchange the values of a unique index that isn't `DEFERRABLE`.
- **Tests.** `test_a_parent_is_updated_in_a_table_that_refers_to_itself`.
