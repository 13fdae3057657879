# `COPY` refused a Parquet file with many columns

- **Found by.** A tester, a model.
- **Showed as.** `53200` for 130 columns of floats with pyarrow's defaults, on a worker of 512 MiB.
- **Cause.** The reader held a page and a dictionary of every column at once, about 2 MiB each, in a quarter of the memory.
- **Fix.** If those don't fit, the columns are split into bands. A stretch of rows is decoded band by band, and the batches are put side by side.
- **Elsewhere.** The leaves of one nested column stay in one band. An Iceberg sink's own files are bounded by its worker's memory.
- **Cost.** Only such files pay: each stretch, an eighth of the memory, decodes the dictionaries and its first pages again. The headers of the pages before it are cached, so skipping those fetches nothing.
- **Test.** `test_many_columns_of_ordinary_pages_load`.
