# `COPY` loaded the files that Spark had not committed

- **Found by.** A tester, a model, on a folder that was made by hand after Spark's source.
- **Showed as.** A stream's folder with 100 rows and one failed attempt gave 200.
- **Cause.** A stream writes in place, and lists its committed files in `_spark_metadata/`. `COPY` passed over that folder as a hidden one.
- **Fix.** It reads that log, and leaves out the files that it doesn't name. Refusing the folder, as for a table format, would have left no way to load it without Spark.
- **Elsewhere.** Databricks' jobs do the like with `_started_` and `_committed_` markers. Their format isn't published, and no such job was run: the rules come from its documentation's outline and from others' reimplementations. So what they don't cover is refused. Hadoop's committers use `_temporary`, which was already left out.
- **Cost.** In a bucket, one more listing for a path that names a file or a partition. A stream's folder is listed twice, as it may grow while its log is read.
- **Test.** `test_only_committed_files_are_loaded`.
