# Freed memory took a small worker past its `--memory`

- **Showed as.** At their peaks, workers of 256 MiB held up to 150 MiB more than their live blocks.
- **Found by.** A developer, a model, who traced [a failure in CI](wide-rows-travelled-loose.md).
- **Cause.** Freed memory was kept for reuse up to three quarters of the memory, and asking for it then got only a part back. Only a thread on a timer looked, and the ledger acted only at the limit.
- **Fix.** Nothing is kept within 192 MiB of the limit. Threads that allocate large blocks look too. The ledger acts a sixteenth early (`seamline/resident.rs`), and a request can't count on
  memory that others have yet to give back, if it would itself take the node far over. [The figures](../one-budget.md#peaks-in-the-tests).
- **Cost.** More page faults on workers of under 768 MiB. The largest work gives way a little sooner.
- **Tests.** `test_no_size_takes_a_worker_past_its_memory_or_loses_a_row` shows the peaks, but seldom fails without the fix.
