# Two sinks wrote to one table

- **Showed as.** Every row was there twice, with all sinks `running`: after two `CREATE SINK`s, or after a sink was dropped and created anew during its first load.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A sink locked only its own record, and the table merely had to look empty.
- **Fix.** A sink's connection holds an advisory lock on its table, and its record names the table (`sink/claim.rs`). `CREATE SINK` refuses a table that
  has a sink in the catalog, ends the connections of dropped ones, and looks for rows only under the lock.
- **Also checked.** Other spellings of the name; a partition against its parent, both ways; a sink of another cluster, running and not.
  Of creations at the same moment several may succeed, and all but one of those sinks stay `down`.
- **Cost.** A second sink gets `22023`. `seamline_sinks` has three more columns, which `CREATE SINK` adds to an older one, so the user must own it then.
- **Tests.** `test_sinks.py`, under "One sink to a table".
