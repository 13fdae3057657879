# A plain `CREATE USER` could read everything

- **Showed as.** A user who had been granted nothing read any table.
- **Found by.** A reviewer of the defaults, a model.
- **Cause.** It got the role `reader`, as before there were grants.
- **Fix.** It gets none. Existing users keep theirs.
- **Also checked.** Each kind of statement, by such a user.
- **Cost.** Scripts that rely on it must say `ROLE reader`.
- **Tests.** `test_a_new_user_may_do_nothing_that_it_was_not_granted`.
