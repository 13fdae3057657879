# Time zones of sessions

JDBC sends its machine's zone as it connects, and no option turns that off. To refuse it would shut out most JDBC users, so such a session
is in that zone, as in PostgreSQL. Any other client can `SET TimeZone`, and a view can name one, as `SHOW CREATE` must.

All values, casts and calendar functions stay in UTC. The binder replaces each step that depends on the zone with a function that takes the zone's
name (`sql/bind/expr/zone.rs`), so plans mean the same on every node and at every time. The gateway reads and prints text in the zone. A view
stores the zone of its author: a materialized one computes in it for good, and a plain one has its literals in it.

| option | why not |
| --- | --- |
| Go on in UTC, with a warning | Few programs read warnings, and their times were stored as others than they meant. |
| Refuse whatever depends on the zone | That is `now() - interval '1 day'`, `current_date`, and a `timestamp` column with `DEFAULT now()`. Finding each such step is most of the work of computing it. |
| Keep the zone in the evaluator's context | Every view, edit and constant would need it carried along, and two equal expressions could differ. |

`tests/language/test_zones.py` compares with PostgreSQL. So does the fuzzer of functions, with `PGDATESTYLE=ISO PGTZ=America/New_York`.
