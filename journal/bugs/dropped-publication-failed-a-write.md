# Dropping the publication could fail a write upstream

- **Showed as.** "cache lookup failed for publication" for a user's write, just as the last followed table had stopped.
- **Found by.** Not recorded.
- **Cause.** PostgreSQL lists a table's publications, and then reads each without a lock. With PostgreSQL alone and four writers, 18,640 drops failed 1,334 writes.
- **Fix.** The tables leave the publication first, and it is dropped once the transactions that were writing then have ended, or after a second. In the same trial, 7,717 drops then failed none.
- **Also checked.** Emptying it without that wait is not enough: 337 writes in 15,522 drops.
- **Later.** A table that was locked against `ALTER PUBLICATION` at that moment [still met the race](publication-dropped-under-a-locked-table.md).
- **Cost.** The publication goes, or is made anew, up to a second later.
- **Tests.** `test_a_publication_is_empty_before_it_is_dropped`. The race itself is too rare for a test of one drop.
