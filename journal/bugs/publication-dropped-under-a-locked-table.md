# Dropping a followed table that was locked could fail a write upstream

- **Showed as.** "cache lookup failed for publication" for 4 writes in 84 drops, with a writer whose cache of the table was invalidated
  before each.
- **Found by.** A review of the journal, by a model.
- **Cause.** A table that is locked, as by `VACUUM`, can't leave the publication, which was then
  [dropped](dropped-publication-failed-a-write.md) with the table in it.
- **Fix.** Such a publication is renamed and set to publish nothing. Once the slot has no tables, dropping it is tried each second.
- **Also checked.** The slot goes at once. A table that has lost its key can be updated, and another table can be followed, while the lock
  is held.
- **Cost.** The idle publication stays for as long as the lock, or until the slot is next made anew or removed.
- **Tests.** `test_a_publication_is_not_dropped_while_a_lock_keeps_a_table_in_it`.
