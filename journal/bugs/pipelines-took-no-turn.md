# Many pipelines at once took a worker past its memory

- **Showed as.** Ninety connections that each piped 70 inserts of 200 KB took a worker of 512 MiB to 719.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Consecutive inserts are gathered into one write. Each was too small to wait its turn, so the large write never did. Once sent it can't give way, and its epoch copies it.
- **Fix.** The gathered write waits in the same queue as one large statement (`gateway/postgres/connection`).
- **Also checked.** A block's held changes and `COPY` have claims of their own. Inserts that must be written before a large one go under that one's claim:
  with a second claim the session could wait 10 s for itself, and other large writes with it.
- **Cost.** Pipelines that gather over 256 KiB take turns with other large writes.
- **Tests.** `test_the_buffers_of_many_connections_stay_within_memory[pipelines]`, `test_a_pipeline_does_not_wait_for_the_turn_that_it_has_itself`.
