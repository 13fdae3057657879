# Stored definitions: bound by reference, shown by probing

## The problem

A view is stored as its text, with the place, id and columns of each relation that it names. To bind it again, the text was edited to have today's names, and those were looked up.
To show it, tokens were searched for signs that a new column could change its meaning. Testers found seven faults in those two steps, two of them
[serious](bugs/view-read-what-its-owner-could-not.md) [holes](bugs/string-ran-in-a-restored-dump.md).

## Options

| option | for | against |
| --- | --- | --- |
| Mend each slip, and fail if a lookup finds a relation that is no reference | A few lines | A view with an unknown slip fails, or reads the wrong one of its own relations |
| Store the bound tree, and print SQL from that, as PostgreSQL does | No text at all | Our binder lowers as it goes, so the tree is no longer SQL. Existing views have only text, and comments would be lost |
| **Bind the text as written, and resolve each name by its place** | The references that every release has stored suffice. No edit can change a read | Showing still edits text |

The second was not built. With the third, a slip in the editing can only spoil what is shown.

## When a shown view needs its old columns

| option | result |
| --- | --- |
| More patterns of tokens | Those that there were missed lists of aliases and whole rows, and nothing shows when the list is complete |
| Always, once a table has changed | Every view on the table gets a `WITH`, and then depends on all its columns. A `GROUP BY` of a primary key stops binding |
| **Bind it with the old columns and with the new, and compare the plans** | Knows no construct. A false difference only adds a `WITH` |

The same comparison, with another time zone, decides whether `SHOW CREATE` names UTC. It says so a little too often, as for `to_char` of a date.

## The zone of a dump

Naming UTC on every view would make the script fail in PostgreSQL, and would leave defaults and functions in the restorer's zone. `pg_dump` can't be made to write `SET TimeZone`.
So a session is taken to be restoring by the two settings that each script begins with. That also mends the dumps that were taken before.
