# A `DEFAULT` stored another value than it said

- **Showed as.** `DEFAULT 'name <> '''''` lost a quote, and `DEFAULT - -1` became a comment.
- **Found by.** The audit of `ea64f08`.
- **Cause.** The expression was printed by the parser's library, which doesn't print what it reads, and was parsed again.
- **Fix.** The catalog keeps the text as it was written, as it does for views.
- **Also checked.** `ADD COLUMN` had it too. `COPY t (columns) TO` printed its names likewise, and could read another column; it now quotes them itself.
- **Cost.** None.
- **Tests.** `test_writes.py`: `test_a_default_keeps_its_quotes`, `test_copy_reads_the_columns_that_it_names`.
