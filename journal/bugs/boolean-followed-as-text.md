# A `boolean` that was followed as text was `t`, where upstream's cast gives `true`

- **Showed as.** With `v text` listed for a `boolean` upstream, `WHERE v = 'true'` found nothing.
- **Found by.** A tester of clients and connectors.
- **Cause.** A value that is followed as text was kept as PostgreSQL prints it. A few types have a cast of their own.
- **Fix.** The mirror spells such booleans out, for the copy and the log alike.
- **Also checked.** A domain, `varchar(n)`, a key, and a table without one. Of the other casts to text in `pg_cast`, those of `char(n)` and `inet` are done by queries, and those of `cidr`, `name` and `"char"` give what is printed.
- **Left open at first.** PostgreSQL prints `xml` without a declaration that says nothing but version 1.0 and an encoding, while its cast keeps that. The log has only the printed form, so the two values can't be told apart.
- **Cost.** None.
- **Later.** That cast gives `0A000`. A column that is listed as `text` has the printed form.
- **Tests.** `test_a_boolean_that_is_followed_as_text_is_cast_as_upstream_casts_it`, `test_xml_is_cast_to_text_only_by_listing_it_so`.
