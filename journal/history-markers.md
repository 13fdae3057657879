# What ties a copy to one history

**Problem.** An offset's [history token](sources.md#an-offset-counts-in-one-history) is the last published transaction before it. But a table also rests on its copy and on the
catalog as it was last checked, and neither is in the log. If the database went back to between the token and the copy, [the table kept the lost history's rows](bugs/copy-from-a-lost-history.md).

Only the chosen option was built.

| option | why not |
| --- | --- |
| after a restart, distrust partitions that the link doesn't know | cures one kind of DDL only |
| a new name for each new slot | does nothing where another table keeps the slot, and stops the table where it should be copied |
| after a restart, copy again if the slot starts before the copy | an ordinary crash sets the slot back too |
| write to a table, or alter the publication | a user who owns nothing can't |
| a marker before the copy's snapshot | the history may fork between the two, as the snapshot waits for open transactions |
| **a marker after each copy, and after each change of a link** | chosen |

A marker is a transaction with one empty logical message. Each session writes one as it starts, which covers copies and the tables of older releases alike.
The earlier objection to markers was a write for each commit; an idle session writes none.

It is known by its transaction's id, and later by being a table's token, and never by its content. So other programs' messages don't count, and older tokens keep their meaning.
PostgreSQL 13 can't send messages, but sends empty transactions, which should do as well; that was not run.

Nothing waits for a marker. A copy's token names the server's start, and stays until a transaction behind it is read. So a user who may not write markers pays with a second copy after a restart.
Such a user's links have no marker behind them, and nor has any link for the moment until its marker is read.

## A history that comes back

With markers alone, a test that undid a restore still lost a row. The old history's slot started behind the new history's token, and the log before a slot's start can't be read.

To keep the slot at the token always would cure that, but would take markers for as long as other tables of the server are written. Yet the old slot can start no later than the offset
that the table had then. So a link keeps the greatest offset that a copy has replaced, and only up to that place does the slot stay at the token, with a marker for each 16 MiB of log.
After an ordinary second copy the log is past that place already.
