# Two checks that a new statement or function must join

## Rights

Testers kept finding statements that took too little: `EXPLAIN CREATE INDEX`, `RESTART IDENTITY`, an `INSERT` that replaces a row. Each had been added without anyone asking what it takes.

`tests/security/statements.txt` lists every kind of statement with its rights, and a test fails if the parser has a kind that it lacks. For each right in turn, a user gets all the others and must be refused, with nothing changed.
Then it gets that one too, and must succeed; without this half, a mistyped statement would pass. A seed chooses the way in, whether each grant is direct or through a group, and some rights that are beside the point.

We also considered comparing with PostgreSQL, as `test_rights.py` does. It has no sources, sinks or subscriptions, and its `INSERT` replaces nothing, so it can't judge just those statements that went wrong.

On `586a21a3` the first version found only the `INSERT` and the `EXPLAIN`. It missed `RESTART IDENTITY` and `ADD COLUMN` on a Kafka table, because a user without ownership lacked the lesser right too. It now holds the nearest lesser right, and all four are found.
It doesn't try odd spellings of names, or what stays open after a `REVOKE`; `test_stored_sql.py` and `test_revocation.py` do.

## Meanings

A view's retraction must be computed as its insertion was, so each change to a function's results has to be counted in `REVISIONS`. Nothing enforced that.

| option | why not |
| --- | --- |
| the recorded answers of PostgreSQL | A fix adds a case for an input that none had, and changes no old one. |
| the random calls on a fixed seed | Any change to the generator changes every digest. |
| a digest of each kernel's source | Every refactoring would rebuild views. |

So `crates/sql/tests/postgres/meanings.rs` calls each function as a view on all combinations of some fixed values, one row at a time, so that one error hides no other result. A digest of the results may change only together with the
versioned parts that the call uses. Recording refuses anything else. It takes two seconds. Thirteen functions are out of its reach, and it sees neither operators nor the encoding of their state.
