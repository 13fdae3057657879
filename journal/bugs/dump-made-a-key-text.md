# A dump turned a followed table's `numeric` key into `text`

- **Showed as.** `max(id)` of 9 and 10 was 9 in the restored cluster.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** `pg_attribute` shows upstream's own types as `text`, which for such a key, and for `xml`, asks for a cast.
- **Fix.** `pg_dump` is given `upstream_other(...)` for those, and the present type of a column that upstream has widened. A followed table's key may
  be declared so, which `SHOW CREATE` needed too.
- **Also checked.** `interval` keys, and `xml`.
- **Cost.** None. A dump from before still says `text`.
- **Tests.** `test_a_dump_keeps_the_types_of_a_followed_table`.
