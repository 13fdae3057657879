# A serializable string doesn't commit midway after a read

## The problem

Some statements need a commit in the middle of a query string: a new materialized view, or a read of a view whose table the string has changed. Under `SERIALIZABLE`,
the statements after that commit may act on rows that were read before it. Unless a later commit checks those reads again, that is write skew.

## The options

| option | cost | result |
| --- | --- | --- |
| Forget the reads at such a commit | nothing | [A `TRUNCATE` lost a row](bugs/string-forgot-its-reads.md). |
| Keep them, except for what the string itself has changed | 109 lines | [The same loss](bugs/string-forgot-what-it-had-written.md), after any write to the table. |
| Also predict what the string's own changes make of each read, and compare after the commit | 202 more lines, and two more scans | Three kinds of read stayed unchecked: of a dropped view, of a truncated table, and of a view that another session changed at that very commit. A bulk `UPDATE` of keys got a needless `40000`. |
| Refuse the commit once the string has read | one flag, tested in four places | No read outlives its commit. A program must put a `FLUSH` where it had a commit anyway. |

The refusal was chosen. Even with every read checked, a string that failed after such a commit was half done, which no serializable transaction may be.

## What counts

- **A read** is a query of a table or a view, or the search of an `UPDATE`, a `DELETE` or an `ON CONFLICT`. Testing whether the read set is empty would be wrong:
  a bulk statement takes its reads out again, and a read of a table that the string has truncated never enters.
- **A commit** is any change that the session sends while it holds reads. That is tested where changes are sent, so it covers a new table with a connector, the copy of a refreshed table,
  the rebuild of a failed view, and any statement that is added later.
- **A last statement** used to be exempt if it was a query or a new view. But a last query then reads a later epoch than the string's other reads were checked at. Only a last statement that
  is the string's one commit is exempt now, and no replacement of a view, since others may have read the old one.
- **A string that has only inserted, truncated or defined** may still commit midway. It has no read to go stale, and what it reads afterwards is checked at its end.

Listing the commits also found a torn read: `REFRESH MATERIALIZED VIEW` of a sound view only waits for a commit, but it let go of the string's epoch as a `FLUSH` does.
