# After a move, a database's tables could have two slots, and its transactions were torn

- **Showed as.** If a table was created between a move and `ADOPT SOURCES`, reads and views across it and the adopted ones had parts of transactions, for good.
- **Found by.** A tester of the operator's tools.
- **Cause.** The new table rightly got a slot of its own. Adoption then gave the cluster the old one too, without looking for another in that database.
- **Fix.** Creation and adoption ask the same function for the database's slot. An adopted table that has another joins it, and is unreadable until it has
  been copied again. The old slot is removed, unless someone is reading it: then the adoption was a mistake, and the original keeps it.
- **Also checked.** Tables that had stopped join too, and stay stopped. After two moves, the newest table's slot is the one that stays.
- **Options that lost.** *Moving the new tables to the old slot:* two jobs could write one table at once, and a mistaken adoption would stop tables that
  worked. *Refusing the adoption:* the way out would be to drop tables, with their views.
- **Cost.** That copy, and a changed format of the catalog.
- **Tests.** `test_copies.py`: `test_adopted_tables_share_one_slot_with_those_that_were_created_after_the_move`.
