# A serial number replaced a row

- **Showed as.** One row was given its key by hand and another by `serial`. Both were acknowledged, and one was gone.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Numbers were checked against the statement's snapshot, and then written blindly.
- **Fix.** The statement's own keys are skipped too, and the epoch refuses a put whose [generated keys](../generated-keys.md) are taken.
- **Also checked.** Strings, pipelines, blocks, `COPY` and `RETURNING` all come to such a put; so do keys of several columns. With `ON CONFLICT`
  the clause decides, as in PostgreSQL. Streams get no numbers. A key given by hand *later* replaces its row, by design.
- **Cost.** Two more rounds in an epoch that has such puts. A block or a `COPY` that loses the race gets `40001`. A pipeline that mixes numbered
  and other inserts takes a commit at each switch. Puts and frames have new fields.
- **Tests.** `test_writes.py`: `test_a_serial_number_never_replaces_a_row`, `test_serial_numbers_give_way_to_keys_that_have_yet_to_commit`.
