# A read's correlated subquery saw `0` for `-0`

- **Showed as.** `(SELECT o.x::text ...)` gave `0` for an outer `-0`.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Operators must compare values as they are stored, and the domain of a subquery relies on it. DataFusion's groupings and joins
  take the two zeros for one.
- **Fix.** A read groups and joins floats by their bits (`sql/read/lower.rs`).
- **Also checked.** Partitions and orders of windows tell them apart already. SQL's own equality goes by keys, which have no `-0`.
- **Cost.** One more column for each float key in a read.
- **Tests.** `test_small_differences`; `cases/syntax.txt`.
