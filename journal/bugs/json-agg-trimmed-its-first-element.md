# `json_agg` dropped the spaces before its first element

- **Showed as.** `json_agg(' [1]'::json)` gave `[[1]]`, where PostgreSQL gives `[ [1]]`.
- **Found by.** A tester of the core.
- **Cause.** Arrays begin with a line break, which was trimmed from the first element whatever its type.
- **Fix.** It is trimmed only from arrays.
- **Cost.** None.
- **Test.** `test_json_agg_spaces_its_elements_as_postgres_does`.
