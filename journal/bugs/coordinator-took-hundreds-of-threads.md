# A coordinator on a crowded machine started 512 threads

- **Showed as.** Life cycles 991000848 and 991000849 of `test_lifecycles.py`: a coordinator took 127 and 138 MiB beside workers of 96. Others of that run had up to 516 threads.
- **Found by.** A fuzzer.
- **Cause.** Each request to a store in a folder waits on a thread. The runtime starts one whenever none is idle, and a thread that has done its work but lacks a core isn't idle yet.
  So 64 deletions at once became 512 threads, each with a stack and a heap.
- **Fix.** A coordinator has at most 96 such threads. Deletions take at most 80, so the log doesn't wait behind those: 32 objects at once, each with its spare, and 16 copies of entries.
  At first it was still 64 objects, and deletions that took 15 s then held commits up for as long.
- **Also checked.** Workers of the same clusters had about 50 threads in all. Requests to S3 and etcd take no thread.
- **Cost.** In a folder, a commit's new objects are looked for 96 at a time instead of 256, and garbage is deleted 32 at a time instead of 64. Deletions that hang were [mended later](hanging-deletions-stopped-commits.md).
- **Tests.** `test_a_coordinator_that_lacks_cores_starts_no_crowd_of_threads`, `test_slow_deletions_leave_a_coordinator_threads_for_its_log`.
