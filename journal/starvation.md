# Strings that starved, or were too large

## The problem

Once a query string was [a transaction](transactions.md), three kinds that had worked began to fail, and their clients had no reason to retry.

- 24 clients on one row got `40001` on a loaded machine. One wins in each commit, so the limit of 10 s was really a limit on the crowd. A slow string never won against single statements.
- A [bulk statement](one-commit.md) never committed on a growing table, as its count had changed.
- An `ON CONFLICT` with more rows than a session holds got `54000`.

None of the options was timed. They differ in what they promise. Only the chosen ones were built.

## Taking turns

- **Retry without end.** A finite crowd gets through, but a slow string hangs for ever.
- **Lock rows as statements run.** An idle client would hold up all others, and locks would have to survive recoveries.
- **Reserve rows after a conflict.** The owners already see the loser's keys, and can already postpone a write. A write waits only for older transactions, so there is no deadlock.
  No result depends on a reservation, so it may lapse or be forgotten. Chosen. It begins at the second conflict, since a loser often has nothing to write when it runs again, and would leave its rows reserved.

At first streams never waited, and so starved any string that had read the rows that they kept writing.

- **Order the string before the stream's puts,** and drop its overwritten rows (the Thomas write rule). Those puts are committed, so a reader could have seen them without the string's other rows.
- **Hold back only the puts to the reserved keys.** A batch commits whole with its offset, so its other rows, and all later batches, would have to wait anyway.
- **Keep the table's streams in their inboxes,** from the third conflict. Chosen. One epoch is too short, as the pause must last from the commit that the string reads to the epoch of its vote.
  It ends after 1.5 s for the sake of the five seconds, so a slower string still starves.

## The count of a bulk statement

- **Stage the matching keys,** and run the statement on those. Exact, but a retention that deletes any of them is a conflict again.
- **Drop the check, and correct the answer** while it waits in the output. Chosen.

The first plan was to do that always. It would have lost data: in `UPDATE t SET batch = 7 ...; INSERT INTO archive SELECT ... batch = 7; DELETE ... batch = 7`, a row that came late
would be deleted and not archived. So only a statement after which nothing was read is recounted, and after a conflict the small updates and deletions that follow it become bulk ones too. The same example showed that an equal count had never been enough, as a concurrent update
was lost in the same way. A bulk `UPDATE` whose table was queried now commits only with the same digest of its rows.

## Large upserts

- **Stage the proposed rows, and merge them at the owners.** No conflicts, but every later read in the session would have to merge layers too.
- **Stage the resulting rows,** with a digest of the rows that they were computed from. Reads don't change, and any other update of a keyed table can spill in the same way. Chosen.
  The digest has 52 bits, so that all workers' shares add up in one vote.

Reading that code showed one more fault. A spill with any serial number counted all its keys as generated, so a row with a given key could replace none, and the string always got `40001`.
