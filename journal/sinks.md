# Holding a receiver to its rows

A sink sends changes, which are right only if the receiver has what was sent before, and does with them what it is told. Neither can be
assumed: its table may be unlogged, altered, restored or written by others, and may have triggers and narrower types.

So the sink's record in the receiver has a checksum beside its position: the sum of the hashes of the rows' texts. A sum can be kept up from the changes alone.

- **Each transaction** compares the hashes of the rows that its `DELETE`, `UPDATE` and `INSERT` return with those of the changes, and PostgreSQL's count of the
  transaction's writes to the table with their number. The count covers what triggers do afterwards.
- **An audit** compares the whole table with the checksum. One settles any such difference before the commit, since a trigger may harmlessly fill in a column of its own.
  One is made on each connection, and a change of the table's definition or files ends the connection. More are made for a twentieth of the time, so a small table has one at
  nearly every epoch.
- **If an audit fails,** all rows are sent again, and those that differ are written. If that of a whole copy fails, nothing commits and the sink is `down`.

What another client writes to a large table stays until the next audit, which [the receiver's statistics bring forward](bugs/others-writes-waited-for-an-audit.md). Only the receiver's own rights can prevent that.

| option | why it lost |
| --- | --- |
| Refuse unlogged tables, triggers and other types | They are ordinary, and can be added after the sink is. |
| Count rows only | It misses a changed value, and all that happens between transactions. |
| Send all rows on each connection | Every recovery of the cluster would rewrite every receiving table. |
| Audit in each transaction | An epoch would cost as much as the table is large. |
| A trigger of the sink's own, to keep others out | It needs the table's owner, and sees no crash, `ALTER` or restore. |
| Let the receiver's types round | The table would differ from the view with nothing to show it. A view can round. |
