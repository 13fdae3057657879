# The default of an added column took workers past their memory, at every start

- **Showed as.** After `ADD COLUMN ... DEFAULT` with some kilobytes, a read, a merge, an upsert or an open stream's next batch took gigabytes, or panicked on Arrow's offsets.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Sizes were those of the stored rows, without the value that they are padded with. The padding itself, a truncation and a stream's batch each repeated the value for all rows at once.
- **Fix.** [Sizes include the padding](../row-sizes.md). It is packed once, for any number of rows, and a block is negated without being unpacked. A batch gets the value a pass at a time, whenever its stream was opened.
- **Also checked.** Backfills, joins, replicas for scanners, and the probe of a write under damage. Merged blocks shrank to one row each, with a copy of the default; they are now larger than their overhead.
- **Cost.** Blocks and manifests have new fields. Such a default may have 64 KiB (`54000`), as manifests and merged blocks repeat it.
- **Tests.** `tests/capacity/test_row_sizes.py`, under "The default of an added column".
