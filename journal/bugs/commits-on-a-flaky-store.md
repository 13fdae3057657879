# A flaky store kept a leader from committing

- **Showed as.** In the simulation, an entry waited for 6 s while three requests in ten failed, and a standby took over.
- **Found by.** The simulation.
- **Cause.** The leader looks for each of a commit's new objects. If any one look failed, it began again with all of them, so its chances fell
  exponentially with their number.
- **Fix.** It asks again only for those that are unanswered, and for the cluster's label only if something is missing.
- **Also checked.** A node's proof takes three requests, however large the cluster is.
- **Cost.** None.
- **Tests.** `a_commits_objects_are_found_although_the_store_never_answers_for_all_at_once`.
