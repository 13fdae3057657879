# Clauses were dropped, or refused with the wrong code

- **Showed as.** `CREATE TABLE twin (LIKE date)` made a table with one column, called "like". A frame's `EXCLUDE` was a syntax error.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The parser's library reads many dialects, and fields of its nodes went unread.
- **Fix.** The nodes of `INSERT`, `UPDATE`, `DELETE`, keys and column options are destructured in full, so a new field doesn't compile. Column lists are read here.
  A syntax error within a clause of PostgreSQL's that the library can't read becomes `0A000` (`parse/unread`).
- **Also checked.** Every statement but queries:

  | statement | found, and fixed | found sound |
  | --- | --- | --- |
  | `CREATE TABLE` | `LIKE`; a second `DEFAULT`, or one on `serial`; `NULL NOT NULL`; a key's name and direction; `AUTO_INCREMENT`; an option given twice | constraints, identity options, collations, `AS`, all that follows the list |
  | `ALTER` | `IF EXISTS` with a retention or a rate limit; `RESET` of any name that began with `retention` | `ADD`, `DROP`, `TYPE`, `USING`, `RENAME`, `SET` |
  | `TRUNCATE` | [`RESTART IDENTITY`](restart-identity-ignored.md); a second `ONLY` | `CASCADE` |
  | `INSERT` | `FOR UPDATE` after `VALUES`; the codes of `OVERRIDING`, `TABLE`, a source in parentheses and an index's predicate; a table called `local`; other dialects' clauses | `ON CONFLICT`, `DEFAULT VALUES`, `WITH` |
  | `UPDATE`, `DELETE` | `DELETE FROM t AND`, which deleted all rows; the code of `SET a[1]`; an alias's columns; hints; `CURRENT OF`; `SET` of a serial column to `DEFAULT` | `FROM`, `USING`, `LIMIT`, `ONLY` |
  | `COPY` | an option without its value meant `true` | formats, `FORCE_*`, `WHERE`, `ENCODING`, `FREEZE`, files |
  | views, `REFRESH` | the codes of `WITH CHECK OPTION` and `WITH NO DATA` | `WITH (...)`, `CONCURRENTLY` |
  | transactions | [their modes](isolation-not-honoured.md); the codes of `SET CONSTRAINTS` and `SNAPSHOT`; `DISCARD ALL` in a block | `AND CHAIN`, `PREPARED`, `DEFERRABLE`, savepoints |
  | indexes, cursors, schemas, `DROP`, `EXPLAIN` | | all their options |

- **Cost.** Those refusals, and the catalog's format.
- **Tests.** `test_writes.py`: `test_what_is_not_built_is_refused_as_such`, `test_no_clause_is_dropped`, `test_a_primary_key_keeps_its_name`.
