# Case that was changed before a followed table was named escaped its guard

- **Showed as.** `WITH search AS (SELECT lower('MÜLLER') AS term) SELECT id FROM search JOIN t ON name = term` gave no row, where upstream finds `müller`.
- **Found by.** A tester of clients and connectors.
- **Cause.** The guards went by the followed tables that had been met so far. A statement was bound again only for an order that had gone unchecked.
- **Fix.** It is also bound again if a table that needs guards is first met after a call that could have one.
- **Cost.** Such a statement is bound twice.
- **Tests.** `test_case_is_guarded_even_before_the_followed_table_is_named`.
