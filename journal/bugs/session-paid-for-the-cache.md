# A session paid for the blocks that it had read, while they stayed cached

- **Showed as.** After a scan, a window got `53200` that a new session could compute.
- **Found by.** Not recorded.
- **Cause.** A block from the disk cache is allocated for its reader's account, and the memory cache kept it long after the read.
- **Fix.** The cache keeps a `Rebate` beside each such block, which takes it off the account until it is evicted. A reader that still holds it then pays again.
- **Also checked.** Blocks from the bucket are the node's from the start. A view's account lasts only for an epoch or a step.
- **Cost.** A small allocation for each block that a client's read caches.
- **Tests.** `test_a_session_is_not_charged_for_what_its_reads_have_cached`.
