# `DEFAULT VALUES` failed if the first column was serial

- **Showed as.** `INSERT INTO t DEFAULT VALUES`, which ORMs send for a row without attributes, got `23502`.
- **Found by.** Not recorded.
- **Cause.** The first column's default was checked like a value that the client gave. In a serial column, NULL stands for the number to come.
- **Fix.** It is taken as it is, like the word `DEFAULT`.
- **Also checked.** `DEFAULT` in `VALUES`, and columns that are left out, were sound.
- **Cost.** None.
- **Tests.** `test_writes.py`: `test_default_values_numbers_a_first_column`.
