# An old view with a `*` on a system view in a subquery gave another column's values

- **Showed as.** `SELECT b FROM (SELECT * FROM pg_attrdef) d (a, b)`, created by the first release, gave `adrelid` in place of `adnum` after an upgrade through `586a21a3`.
- **Cause.** That release added columns, and stored [neither a view's columns nor its release](../undecidable.md#what-earlier-releases-didnt-store). We assumed the later columns whenever the view's width allowed it.
- **Fix.** Such a view is bound with both lists of columns. If both are valid and their plans differ, a read fails and says to create the view again. That also covers a list of aliases
  on the system view itself, and a new column that captures a name of the outer query.
- **Not chosen.** Refusing every such `*` would also stop `WITH c AS (SELECT * FROM pg_class) SELECT relname FROM c`, which has one meaning. So the plans are compared without their unused columns.
- **Cost.** A view that `586a21a3` itself created with such a query must be created again too. Each read of an old view of those system views binds it twice more.
- **Tests.** `test_a_view_whose_meaning_two_upgrades_have_lost_says_what_to_do`.
