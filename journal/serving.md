# Serving an application

An application reads a few rows by key, thousands of times a second, and writes through its driver's batches. Beside PostgreSQL on the same three cores
(`peers/serving.py`), a read by key ran at 19% of its rate, the latest 20 rows of a customer and a join by keys at under 2%, and batches at 1% to 6%.
[past-runs](past-runs.md#serving-beside-postgresql) has the figures before and after.

| cost | what was done |
| --- | --- |
| A join took samples, went through DataFusion, and scanned its other side. | A query whose relations can all be reached by keys runs as index nested loops, on the session's own task. It needs no estimate: if a step finds too much, it gives up and runs as before. So it raises no errors of its own either. |
| An index was hashed by all its columns, so one customer's orders lay in every partition. | A later time or primary key now only orders the rows, and the owner reads the first few in either direction. |
| Each execution was bound and optimized. | The second execution gets a generic plan. It is kept for one catalog and one set of settings, so a lost right or a dropped column needs no rule of its own. |
| A round trip between workers cost several times what its lookup did. | Lookups for one worker share a round trip whenever one is already under way. |
| Each statement of a batch was planned, looked up and committed as its own step. | Repeats of one text are computed a column at a time. Only those of the same key keep their order, as separate steps. If any fails, all are run again one by one, which gives the error its place. |

| option | why not |
| --- | --- |
| Hash every index by its first column | One on `(status, placed_at)` would have three partitions. A sample decides, and in an empty table the column's type. |
| A cost model for lookup joins | Sampling costs more than the whole query does. |
| Invalidate a plan by what it depends on | Definitions change seldom, and making a plan again costs what every execution used to. |

## What is left

- With several workers, a lookup that another one owns crosses the network, and a join does so once for each relation, in turn. PostgreSQL has no such hop.
- Every read first makes sure that it has the latest commit, so that it sees all acknowledged writes. That was about 14% of a profile, and the hop 15%.
- Reads share their cores with backfills, which give way to epochs and not to them.
