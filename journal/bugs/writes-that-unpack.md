# Small writes unpacked to gigabytes

- **Showed as.** A compressed Flight batch, 40 million booleans, lists of shared strings, or one column of a table with sixty took a worker to many times its memory.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Limits counted the bytes as they were sent: compressed, without the columns left out, and without what each row takes in an epoch.
- **Fix.** A batch is judged by the lengths that its buffers declare, and waits for that much room. Lists count their elements, and statements the columns that they leave out. An epoch takes rows [a pass at a time](../row-sizes.md).
- **Also checked.** `COPY`, declared defaults, lz4, compressed dictionaries and dropped columns.
- **Cost.** New refusals: a row or a list's element counts for 4 bytes at least, and left-out columns count toward a statement's eighth of `--memory`.
- **Tests.** `tests/capacity/test_row_sizes.py`, under "What a write unpacks to".
