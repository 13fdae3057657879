# Another client's write to a sink's table stayed for twenty times as long as a scan takes

- **Showed as.** A row that somebody else had put into a large receiving table was still there many epochs later.
- **Found by.** The developer of [a related fix](receiver-taken-on-trust.md).
- **Cause.** Only an audit finds it, and audits went by the clock alone.
- **Fix.** Each transaction begins by reading the receiver's count of all writes to the table. If that has risen by more than the sink's own, the audit is made at once.
- **Also checked.** The sink's own writes bring no audit forward, whether its connection has reported them or not. Writes to a column of the receiver's own are harmless, and may never end: after an audit that finds them so, the next goes by the clock.
- **Open.** The aim was to undo a write with the very next epoch, and that failed. A connection reports its counts only outside a transaction, and up to ten seconds late; an epoch in that time leaves the write. It also waits for the clock
  among harmless writes, and before PostgreSQL 15, where even the sink's own counts arrive late. A scan in each epoch, or a trigger, [would cost too much](../sinks.md). And whatever a sink does, readers see the write until it has done so.
- **Cost.** One more small query for each epoch. With harmless writers, up to twice as many audits.
- **Tests.** `test_another_clients_write_is_undone_once_the_receiver_has_counted_it`, `test_harmless_writes_do_not_have_every_epoch_audited`; and for what is open, `test_another_clients_write_is_undone_with_the_next_epoch`.
