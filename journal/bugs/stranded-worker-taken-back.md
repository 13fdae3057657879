# A worker without the store was taken back during a slow commit

- **Showed as.** A needless recovery in the simulation, after a commit had waited for the store for 7 s.
- **Found by.** The simulation.
- **Cause.** The leader renews a stranded worker's exclusion at each tick, but not while a commit is with the log. It lapsed after 3 s,
  and the leader closed the generation to let that worker in.
- **Fix.** A stranded worker is not eligible until its own probe has been answered.
- **Also checked.** If no worker has the store, any will still do.
- **Cost.** None.
- **Tests.** `a_worker_that_lacks_the_store_is_not_taken_back_while_a_commit_is_with_the_log`.
