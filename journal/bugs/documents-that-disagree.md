# The documents disagree in some corners

- **Found by.** A tester, a model, by reading, at 0.33.0.
- **Shows as.** These pairs of statements can't both hold. None was tried on a cluster.
  - The later of two exports at once gets `58P02`, and yet its file stays.
  - A failed query string is undone, and yet `ALTER SYSTEM`, a new table with a connector and a refreshed table stay.
  - Trailing ends within ten minutes, and yet may last two hours under overload or an owner's limit.
  - New views are slowed to protect the others, and yet existing ones may trail by design.
  - Clocks must be roughly right, and yet some pages promise their points whatever the clocks do.
  - Nobody else may write to a sink's table, and yet sinks undo such writes.
  - The catalog's names are `text`, and of type `name`.
  - A stream follows its table's rename, and yet one with a token ends.
  - A query string that reads a view of a table that it has changed commits first, and is refused.
  - A very cheap view enters even a full cluster, and yet new views wait under overload.
  - A worker keeps within `--memory`, and yet its container needs a quarter more.
  - The promises on resent batches, Kafka tables and passwords lack exceptions that the reference makes.
  - An earlier tester [once saw](../testers-of-format-30.md#seen-once-or-only-read) a producer's newest token get `ABORTED` after a restore, which no page allows.
- **Likely cause,** from reading. A corner case was written into one page, and the general promise in another was left as it was.
- **Open.** No fix has been tried. A proposal: for each, make the code keep the stronger statement, or show that it can't.
- **Tests.** None.
