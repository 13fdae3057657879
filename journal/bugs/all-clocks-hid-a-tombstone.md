# Clocks that were all behind hid a lost tombstone

- **Showed as.** A deleted row stayed, after a long outage and a reboot.
- **Found by.** The developer of [a related fix](one-clock-hid-a-tombstone.md), a model.
- **Cause.** Across machines, only wall clocks told the age of a gap.
- **Fix.** They can still stop a table, but no longer clear it alone. A tombstone goes only after its key's other messages, so a stored row without any message shows the loss (`kafka/audit.rs`). A flag in the offset makes the second audit, at the topic's end, outlast a crash.
- **Left open.** Tables that [rightly have rows without messages](../undecidable.md).
- **Cost.** One or two reads of the topic and the keys, in which the table is readable and stale; more if the keys exceed an eighth of `--memory`. That takes both another machine and a gap before the table has caught up.
- **Tests.** `test_clocks_that_are_all_behind_hide_no_lost_tombstone`. It used to remove the tombstone and keep the message before it, which no broker does.
