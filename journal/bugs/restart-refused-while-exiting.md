# A restart was refused while the last process was still exiting

- **Showed as.** On a machine with four times as much work as cores, one rolling restart in thirty ended with "is in use by process ...", naming the
  process that had just left.
- **Found by.** Not recorded.
- **Cause.** A process keeps its folder's lock until its last thread has ended, and its background threads have the lowest priority. The new one waited 2 s.
- **Fix.** It waits for as long as the holder is exiting. A live holder is still refused after 2 s.
- **Also checked.** Ports are closed together with the lock, and are bound after it is taken.
- **Cost.** None.
- **Tests.** `test_a_node_restarts_although_its_last_process_is_slow_to_exit`.
