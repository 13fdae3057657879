# Owners, roles and grants

**Problem.** With three roles for the whole cluster, anyone who could create a view could also truncate every table and drop everyone's views.
The alternatives below were weighed, not built.

**Where to check.** Checking only in the session is what PostgreSQL does, but it has locks. Here a write or a command takes effect later, in another catalog, and
[bindings](bindings.md) already carried "the client still has its role" there. So the binder adds *needs* to the binding, and one type, `Rights`, answers them in the
session, in the epoch, at a producer's home and at the leader. Commands go by name, so the leader derives their needs itself, one command at a time. That lets a block
create a table and then grant on it.

**Plain views** read with their owner's rights. Binding their text under another user would have spread that rule over the binder. The catalog already lists what each
view names, so `Rights` walks those lists, and a cursor or a pinned transaction can check again against a later catalog without planning again.

**Where to store them.** A list inside each `Relation` would have been copied into staging tables, shadows and replacements, each of which would need a rule. They
are in a map beside the relations, which has an entry only where a list differs from the default. So an open cluster stores nothing, and a view that is swapped in place
keeps its grants with no code.

**Old stores and old scripts.**
- A released store may have a user named `admin` or `writer`. So a principal is an enum, not a name, and a user hides the built-in role of its name.
- Views from before there were owners become `writer`'s, as any writer's `CASCADE` could drop them.
- `CREATE USER` without options has always made a reader, and still does. That is a trap for those who come from PostgreSQL, so `IN ROLE` and `CREATE ROLE ... LOGIN` don't.
- `DROP USER` has always worked on a writer with views, so those pass to the built-in role.

**A wrong start.** Drafts used to leave users out, so that a block could create the first admin without locking its own client out. Then `CREATE ROLE a; GRANT ... TO a`
could not have shared a block. A draft now has them, and also remembers the users from before, by which its client is recognized.

**Checked** by `tests/security/test_rights.py`: about 200 scripted statements of four users, and 600 random ones, must get the same rows or SQLSTATE as in PostgreSQL 15.
The cost of the check was not measured.
