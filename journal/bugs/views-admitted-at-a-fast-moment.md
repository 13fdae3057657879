# Views that fitted at a fast moment overloaded the cluster afterwards

- **Showed as.** Of forty views that were created together, those that were let in once left their table 5.9 s behind its producer. With eight, which all finish their scans, it was up to 13 s behind and falling.
- **Found by.** The suite, in one run. The cause was traced on the runs with eight.
- **Cause.** All the room was given away within two seconds, by the machine's speed at that moment. That was twice its later speed, and a ready view can't be taken back.
- **Fix.** For 45 s, what newly admitted views have added to the load counts twice (`control/builds/load.rs`). [The design](../five-seconds.md#a-machine-whose-speed-varies) has the options that lost, and what remains.
- **Also checked.** A tester of this fix found that it kept out a view that cost nothing for 45 s after a costly one. So a view is charged for the newcomers by ten times its own cost at most; very cheap ones can thus still fill a cluster at once.
- **Cost.** Of views that together need over half of the free room, some wait for up to 45 s. Of those that need over three quarters, some are refused, and have to be created again later.
- **Tests.** `views_that_enter_together_leave_room_for_a_machine_at_half_speed`, on the virtual clock; `test_new_views_that_are_each_affordable_are_not_all_let_in`, which is unchanged.
