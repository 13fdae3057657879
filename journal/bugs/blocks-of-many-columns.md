# A table of 1,600 narrow columns was stored a row to a block

- **Showed as.** 10,000 rows of NULL booleans took 1.5 GiB of memory, and 228 MB in the store.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A block's footer alone was as large as blocks should be, so they shrank to a row or two, each with a footer.
- **Fix.** A block is four times as large as what it takes however few its rows are, at least.
- **Also checked.** The default of an added column did the same, and counts too.
- **Cost.** Beyond 640 columns, a lookup reads a larger block.
- **Tests.** `test_a_table_of_1600_narrow_columns_keeps_within_memory`.
