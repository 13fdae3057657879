# Corners in which a statement silently meant something else than in PostgreSQL

- **Found by.** Testers, who left them as leads. Each was then run against PostgreSQL 15.

| showed as | cause | fix |
| --- | --- | --- |
| `ADD IF NOT EXISTS a, DROP a` lost the column | The parts ran as written. PostgreSQL drops first | A drop goes first if another part names its column, and otherwise last. Always first would refuse `ADD b, DROP a` on a table of one column |
| `COPY` stored `x\.y` as `x.y` | `\.` was an escape like any other | `22P04`, unless it is alone on its line |
| `$1 < $2` compared two `inet` or `time` values as text | A parameter of an unknown type took its context's | `0A000`, unless it is NULL |
| An asyncpg cursor lacked rows that were deleted after it was opened. One that was never run could be gone after `ROLLBACK TO` | A portal took its snapshot at Execute | A named portal's query starts at Bind |
| `SHOW CREATE` gave a statement that made another view, after `ADD COLUMN` | The text was shown as written. Besides `NATURAL`, a `*`, a bare outer column and a list of aliases all bind anew | A `WITH` query has the table's old columns, only where the text has one of those. A subquery in the table's place wouldn't do for `TUMBLE` |
| A blank `char(n)` was cast to an empty `"char"`; a string after a dollar-quoted one was accepted | | As in PostgreSQL |

- **Left.** Three leads are errors that change nothing: `lead(100 / x, 600, 0)` evaluates its argument for all rows, a `RANGE` whose end overflows a float gives `22003`, and `ON CONFLICT DO UPDATE ... WHERE false` gives `21000` for a key that the statement repeats.
- **Cost.** A shown view that has a `*` and groups by its table's primary key alone gets `42803` when it is run, as a `WITH` query has no key.
- **Tests.** [test_corners.py](../../tests/language/test_corners.py), `test_a_blank_char_is_cast_to_a_space`.
