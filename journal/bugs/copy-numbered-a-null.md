# `COPY` gave a number to a NULL in a `serial` column

- **Showed as.** A line with a missing id was loaded under an id that it never had. PostgreSQL gives `23502`.
- **Found by.** A tester of the core.
- **Cause.** NULL stands for `DEFAULT` in an `INSERT`'s serial column, where a real NULL has been refused before. `COPY` shared the rule, but not that check.
- **Fix.** Only an `INSERT` has the rule. Other writers get numbers just for the columns that they leave out.
- **Also checked.** Streams already refused it.
- **Cost.** None.
- **Tests.** `test_copy_numbers_only_the_serial_columns_that_it_leaves_out`.
