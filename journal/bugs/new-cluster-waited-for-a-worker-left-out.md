# A new cluster waited for workers that it had left out

- **Showed as.** Among 120 workers on starved cores, some dials of the first generation timed out. No other began for five minutes, although some 110 workers could take part.
- **Found by.** [The day on one machine](../day-on-one-machine.md).
- **Cause.** Until its first commit, a cluster waits for `--workers` workers, and it counted only those that weren't left out.
- **Fix.** It counts all that have connected (`control/leader`).
- **Also checked.** It still waits for a worker that has not come, or has died.
- **Cost.** A cluster with a misconfigured worker now starts without it; `seamline.nodes` says why.
- **Tests.** `a_new_cluster_does_not_wait_for_a_worker_that_it_has_left_out`.
