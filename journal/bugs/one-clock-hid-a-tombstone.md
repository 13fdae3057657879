# One machine's clock hid a lost tombstone

- **Showed as.** A deleted row stayed, after its partition moved to a worker whose clock was behind by the length of the outage.
- **Found by.** The developer of [a related fix](kafka-tombstones-unproven.md).
- **Cause.** Across machines, that worker's wall clock alone told the age of a gap.
- **Fix.** It first has a commit made, and the later of its own clock and the leader's counts.
- **Left open** at first: [both clocks may be behind](all-clocks-hid-a-tombstone.md).
- **Cost.** One commit when such a table starts on another machine.
- **Tests.** `test_another_machines_clock_hides_no_lost_tombstone_in_a_quiet_topic`.
