# A sink sent a failing view as if it were empty

- **Showed as.** After an enum's label was renamed upstream, reading the view gave `22P02`, but its sink deleted all rows from the receiver.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Only the binder checked the labels, and a sink binds no statement.
- **Fix.** `Catalog::upstream_types` checks them, for the binder and for every read of a commit.
- **Also checked.** Subscriptions take the same path. A sink whose view trails said `running`, and is now `down` with that reason.
- **Cost.** None.
- **Tests.** `test_a_sink_does_not_send_a_view_that_fails_as_if_it_were_empty`.
