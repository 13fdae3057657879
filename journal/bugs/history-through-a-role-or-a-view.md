# A subscriber got changes from a time without its right

- **Showed as.** `SUBSCRIBE ... SINCE` showed deleted rows after `SET ROLE`, and later rows through a view whose owner had lost its upstream.
- **Found by.** A tester of rights, a model.
- **Cause.** A gain was noted only for a user's own privilege on the relation itself, and looked up by the current role.
- **Fix.** It is noted for all that a user can read as any of its roles, through all views beneath, and at swaps too. The session's user counts.
- **Cost.** An owner without the right can't replace a view beneath one that has had subscribers. A view's subscribers can't resume across a time when they could not read it.
- **Tests.** The last two of `test_revocation.py`.
