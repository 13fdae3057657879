# `SHOW CREATE` gave a view another function

- **Showed as.** A view called the aggregate `max_by`. Once a user had created a function of that name, the view's text called that one, and gave other rows.
- **Found by.** A tester, a model.
- **Cause.** A user's function comes before the built-in ones that PostgreSQL 15 lacks, and only users' functions were shown with their schemas.
- **Fix.** Such a call is shown with `pg_catalog.` if any schema has a function of its name.
- **Also checked.** Functions' bodies, calls in `FROM`, and `public.abs(x)`, which means the built-in function until there is another.
- **Cost.** None.
- **Tests.** `test_show_create_keeps_a_built_in_function_beside_a_later_one_of_its_name`, `test_show_create_keeps_a_built_in_function_in_a_body`.
