# A binary `COPY` dropped all that followed its trailer

- **Showed as.** Of two files that were sent as one, only the first was loaded, and the statement succeeded.
- **Found by.** A tester of clients and connectors.
- **Cause.** The trailer was treated like the end marker of the text format, behind which PostgreSQL too ignores the rest.
- **Fix.** Anything behind it is `22P04`, as in PostgreSQL, wherever the input is cut into pieces.
- **Cost.** None.
- **Tests.** `test_a_binary_copy_that_goes_on_behind_its_trailer_is_refused`.
