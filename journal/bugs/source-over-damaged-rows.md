# A source that wrote over damaged rows made the cluster recover for ever

- **Showed as.** After an upstream `UPDATE` of a row in a damaged object, one recovery followed another, and the source said `running`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Once damage is suspected, statements and streams are tried before they are admitted. Connectors' batches were not.
- **Fix.** `Inlet::admit` tries each write, so a source that meets damage is `down`, with the reason. A slot's reader tries a transaction
  before it holds commits for it, and stops the harmed table, so that the slot's other tables go on.
- **Also checked.** Topics and copies are admitted through the same call. A truncation reads its table beforehand, and damage there stops that table too.
- **Cost.** In a generation that suspects damage, a source's old rows are read before they are replaced: twice, for a slot.
- **Tests.** `test_a_source_that_writes_over_damaged_rows_costs_one_recovery`.
