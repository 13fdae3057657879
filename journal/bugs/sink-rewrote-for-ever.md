# A sink whose write of all rows took over ten minutes began it again for ever

- **Found by.** A model, by reading.
- **Showed as.** In one run of each release, uploads were held back so that the first snapshot took about 815 s. 0.33.0 then wrote all rows again, and the fixed sink went on from the changes. At 710 s both went on, as old changes are dropped only in whole segments.
- **Cause.** The retention of a relation's changes was renewed only between rounds, and covered ten minutes. After a longer round the changes since its start were gone, so the next wrote all rows too.
- **Fix.** From its fifth minute on, a round extends the retention by its own duration.
- **Elsewhere.** Sinks to PostgreSQL and Kafka share that loop, and so the fault and the fix. A round that waits for a lock in PostgreSQL extends nothing, as it may never end.
- **Cost.** A retention's span doesn't shrink while anybody renews it. After a round of an hour, the relation keeps a little over an hour of changes in the store, until it has had no sink or subscriber for that long.
- **Test.** `the_changes_since_the_start_of_a_round_of_hours_are_kept_throughout`, on a virtual clock.
