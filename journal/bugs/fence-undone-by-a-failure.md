# A failure undid the fence of a newer Flight stream

- **Showed as.** While nothing committed, a newer stream opened, and its worker was lost. The older stream was resumed in the next generation, and wrote again.
- **Found by.** A reviewer, a model, by reading; then reproduced on the virtual clock.
- **Cause.** A stream's rank is a write, which only a commit makes final. An idle older stream learnt of the fence only with its next batch.
- **Fix.** The home tells the older stream's worker as the newer one opens, and that worker never resumes it.
- **Also checked.** What is left is an opening that is lost before that message is, or that meets an idle stream between two generations. No process that survives knows of it, and its client has had no answer. So it can't be told from one that never arrived, and its producer opens it again, which fences. Release 0.30.0 had no more: there the older stream got `UNAVAILABLE`, connected again as told, and became the newer. A token excludes even that, as it is committed before it is given out.
- **Cost.** One message for each fenced stream.
- **Tests.** `a_newer_stream_fences_the_older_although_it_is_lost_before_any_commit`.
