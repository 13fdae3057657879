# Deletions that hung in a folder stopped all commits

- **Showed as.** After two rounds of deletions that never returned, the coordinator had no thread left for its log.
- **Found by.** Reading, when [its threads were limited](coordinator-took-hundreds-of-threads.md).
- **Cause.** A deletion was given up after 20 s, but kept its thread, and the next round took more.
- **Fix.** In a folder, no deletion is given up. So they never hold more than one round's threads.
- **Cost.** Garbage waits for as long as a deletion hangs.
- **Tests.** `test_deletions_that_hang_stop_no_commits`.
