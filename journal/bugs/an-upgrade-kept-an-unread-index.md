# An upgrade kept an index that nothing read

- **Showed as.** A committed catalog with an index that had neither a name nor a reader. It was stored and maintained for nothing. No answer was wrong.
- **Found by.** Seed 8731139 of the simulation, which is now its test.
- **Cause.** A migration queues outdated views again, and they let go of their shared indexes. The leader drops such indexes only after a
  definition, and none came while all those views waited for a view that trailed.
- **Fix.** The migration drops them itself, as it does shadows (`core/catalog/migrate`).
- **Cost.** A view that is built again after an upgrade no longer happens to find its old unnamed index.
