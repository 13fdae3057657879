# A subscriber resumed in a cluster that had been created anew

- **Showed as.** `SINCE` an epoch of one cluster was accepted by another, with a relation of the same name. The subscriber kept the first one's rows.
- **Found by.** Not recorded.
- **Cause.** Every cluster counted its epochs from 1.
- **Fix.** A new cluster [starts at a random epoch](../identity.md#epochs-that-clients-hold).
- **Also checked.** Sinks, backups and logs go by the timeline, and not by a bare epoch.
- **Cost.** Epochs have nine digits from the start. A bare number can only make the mistake unlikely: one in 500 million for each retained epoch.
- **Tests.** `test_a_subscriber_cannot_resume_in_another_cluster`.
