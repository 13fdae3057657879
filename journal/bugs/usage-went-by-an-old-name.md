# `REVOKE USAGE` missed what was open on a renamed schema

- **Showed as.** Streams wrote, and cursors and blocks read, after the revocation. Even without a rename, a block that had written still committed.
- **Found by.** A tester of the clients, a model.
- **Cause.** The need named the schema as it was called at first, and a write carried only its need on the table.
- **Fix.** Any need on a relation includes `USAGE` of the schema that it is in by then, and stands in for the need by name. For a reader of an earlier epoch, a schema counts as renamed if all its relations have moved to one other, unless both schemas are as they were.
- **Also checked.** A swap with a schema that the user may not use no longer ends its stream. A block reads on when its table moves away.
- **Cost.** One more lookup for each relation of a statement, for users without a built-in role.
- **Tests.** The tests of `USAGE` in `tests/security/test_revocation.py`.
