# A sink said `running` while its receiver had other rows

- **Showed as.** After a crash had emptied an unlogged table, only later changes arrived. After a column was widened, deletions matched nothing.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Nothing checked that the table still had what was sent, or that a statement had done what it was meant to.
- **Fix.** The record has a checksum of the table. Each transaction checks the rows that it wrote, and any doubt ends in a whole new copy or in
  `down` ([the design](../sinks.md)).
- **Also checked.** Each of these was wrong too: triggers that skip, change or delete rows, also deferred; types that round or cut, beneath domains and arrays too; other clients' writes;
  `TRUNCATE`; a detached partition; a table made again; a table or a record restored alone. Right already: row security, a whole receiver restored,
  and `ALTER` or a replacement here.
- **Cost.** The receiver hashes each changed row, and scans the table on each connection and for up to a twentieth of the time. An epoch takes up
  to six round trips, from three. A sink whose receiver rounds or changes values is now `down`, and other clients' changes are undone.
- **Tests.** `test_sinks.py`, under "What happens to the receiver" and "What the receiver makes of the rows".
