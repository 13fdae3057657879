# An overload ran as the source's user after its owner had lost the right to create

- **Showed as.** After `REVOKE CREATE ON SCHEMA public`, a stranger's function ran during a copy, through the function of an index.
- **Found by.** A review of the journal, by a model.
- **Cause.** Schemas were [trusted](strangers-overload-in-a-tables-function.md) by their present rights alone.
- **Fix.** A schema is also left off the path, for copies and sinks, if a stranger owns a function or an operator there that has the name of
  another owner's on the path. Without the right to create, the stranger can't add or rename one after the look.
- **Also checked.** A stranger's function that overloads nothing changes nothing: to go by all that a stranger owns would refuse schemas
  that a former migration role has filled.
- **Cost.** A look at the users' functions and operators for each statement that uses the table.
- **Tests.** `test_an_overload_that_a_stranger_has_left_behind_does_not_run`.
