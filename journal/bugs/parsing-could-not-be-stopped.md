# Parsing could not be stopped

- **Showed as.** Forty nested `position(`, 570 bytes, kept a thread busy for weeks, beyond any timeout, cancel or disconnection.
- **Found by.** The audit of `ea64f08`.
- **Cause.** `sqlparser` backtracks. It had no checkpoints, and the gateway awaited it under no interrupt.
- **Fix.** The parser gets a dialect that answers as PostgreSQL's does, with a checkpoint in each answer, so the cure doesn't depend
  on the form that is slow. A timeout, a cancel or a client that leaves stops parsing, after a grace of 250 ms.
- **Also checked.** The simple protocol, `Parse`, the second parse of a large prepared statement, and HTTP. Stored definitions and the
  search for a syntax error's place use the same parser. Such texts now also [run out of a budget](parsing-took-exponential-time.md).
  `pg_stat_activity` shows a session as `idle` while it parses.
- **Cost.** A thread-local addition at each of those answers. The dialect's list of methods must follow `sqlparser`'s upgrades.
- **Tests.** `test_parsing_stops_at_a_timeout`, `test_parsing_stops_when_its_client_gives_up`.
- **A second effect.** The same checkpoints meter the parser's memory, so a text whose syntax would take gigabytes is now refused:
  `test_the_syntax_of_a_text_that_is_let_in_fits_in_memory`.
