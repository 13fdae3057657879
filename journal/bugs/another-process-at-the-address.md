# A dial reached another process, and nobody noticed

- **Showed as.** A newcomer that advertised another worker's address stopped all commits, or gave a producer two homes, which applied a
  batch twice. Two processes with one name and address threw each other out for ever.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A node was known by its address alone.
- **Fix.** An address names an incarnation, which the handshake checks. A name is taken over only by the same process; any other waits for
  it to go.
- **Also checked.** Every dial goes through the one check. A clone that gets its name first is left out as unreachable, and the other
  workers go on.
- **Cost.** A worker whose machine has restarted waits until its old link has been silent for 1.5 to 3 s. Commits and the protocol have
  changed.
- **Tests.** `test_a_newcomer_that_advertises_another_workers_address_stops_nothing`,
  `test_a_producer_is_fenced_although_a_newcomer_advertises_another_workers_address`,
  `test_a_second_process_with_a_workers_name_and_address_stops_no_stream`.
