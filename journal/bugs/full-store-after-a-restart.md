# A full store had no way out after a restart

- **Showed as.** `DROP` got `57P03` for ever, with 8 MiB still set aside.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Only a running generation freed the reserve, and starting one takes room in the log.
- **Fix.** The leader also frees it for a drop that waits for a generation. A node that starts draws slices from half of it.
- **Also checked.** A drop that was too small to help used to spend the reserve for good. It is now [taken back](small-drops-used-up-the-reserve.md).
- **Cost.** None.
- **Tests.** `test_a_drop_gets_through_on_a_full_store_after_a_node_has_restarted`, `test_a_drop_that_was_too_small_to_help_leaves_room_for_another`.
