# A sink into a table that refers to itself was down after an update of a parent

- **Showed as.** With `boss int REFERENCES emp` in the receiving table `emp`, renaming a boss left the sink `down` with a violation of that key.
  With `ON DELETE CASCADE`, so did renaming one in the epoch in which a grandchild came.
- **Found by.** Testers of clients and connectors.
- **Cause.** A table with no data of its own has its rows deleted by one statement and inserted by the next. In between the key was checked, or its cascade took
  the new row's parent. Each retry sent the same changes.
- **Fix.** If changes with a deletion violate a key of the table to itself, they are tried as updates, and failing that all rows are sent again. To delete all and insert all suits any `ON DELETE` action.
  A violation of a key to another table is only reported, as before. If a constraint refuses all rows too, that is the sink's reason, and only changes are tried for 10 s to 5 minutes.
- **Options that lost.** One statement for both ran `AFTER DELETE` triggers after `BEFORE INSERT` ones, which lost rows of a table that they kept.
  Updating rows under `RESTRICT` left the sink `down` when their keys changed. Sending all rows at once fired the triggers of rows that hadn't changed, and took 37 s for 30,000 without an index.
- **Cost.** An epoch that updates can't apply rewrites the whole table, so that a trigger which tidies up after deletions does so for all rows, and the sink says `down` until it has. After a refusal, it may take that pause longer to resume.
- **Tests.** In `test_sinks.py`, those whose names end in `refers_to_itself`, and `test_a_missing_parent_holds_the_sink_without_all_rows_being_sent_with_each_retry`.
