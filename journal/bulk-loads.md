# Loading history from files

## The problem

A team's history is Parquet in a bucket, and couldn't be loaded. A CSV of 1 GB was "too large", as one statement's rows had to fit an eighth of `--memory`. And a table could have a history or a topic, but not both.
Unless they have figures, the options below were ruled out by argument, and not built.

## One commit

- **A source's stage,** as for a large transaction from PostgreSQL. It finds the replaced rows as it goes, but refuses all other writes to the table meanwhile, and can't be part of a transaction.
- **Readers write sorted runs themselves,** as a backfill's bulk shuffle does. No epoch would see the rows, but it needs a second way to settle repeated keys.
- **A staging table, as one more [layer](one-commit.md) of a transaction.** Its writes have the usual quotas and backpressure, and its commit is one that the fault tests already cover. Chosen.
  Large `COPY ... FROM STDIN` and `INSERT ... SELECT` take the same path. The price is that any new generation drops the staging table, so a load from files starts over.

## The rows that a load replaces

The commit of a layer looked up all its keys in one epoch, which [stopped all commits](one-commit.md#large-inserts) for as long. Loading month after month into a keyed table would have met that every time.
The search that serves a large `UPDATE` already scans in the background and follows concurrent writes. It now also finds the keys that a layer shares with those below, by looking up the smaller side in the larger.
The epoch then takes only those. If they are too many to hold, it takes the whole layer as before, so reloading millions of existing keys is still a known issue.

## Repeated keys

Workers write in any order, so of two rows with one key either might stay.

- **Leave it open.** Two loads of the same files would differ.
- **Fail with `23505`,** as PostgreSQL does. But every other insertion here replaces, and exports of change logs do repeat keys.
- **Store each row's place in the files,** and keep the greatest. The staging table's runs could then not be moved into the real one.
- **Count the staged rows, and if some are missing, read all again in order.** The usual load pays one scan without columns. Chosen.

## Cutting CSV

A piece that begins after any newline may begin inside a quoted value. Guessing, and checking the guess against the piece before, reads each byte once; but a wrong guess has staged false rows by then, and an
error has no line number. So each piece's quotes and newlines are counted first, which gives exact bounds and line numbers. Files that are small beside the load are not cut, and are read once.

## Parquet within the memory

The library's asynchronous reader fetches whole row groups, which are often larger than a worker's share. Its blocking reader asks for a page at a time, so it is given a window on each column.
Strings are read as views, and a batch is halved until it is small once expanded, as a dictionary can give one large value to every row. The library allocates whatever a page's header says, so that is checked first.
It also reads Spark's `INT96` as nanoseconds unless told otherwise, and those can't hold 9999-12-31.

## Attaching a topic

A source's rejects table had the id after its table's, which an older table can't give it. An attached source names that id instead.

The offset of a time is that of the first message that is new enough, and older ones may follow it. Those are in the history, and would be doubled. Dropping every older message would lose one that a slow producer sends
tomorrow. So only those are dropped that were in the topic when `start_at` was set.

## Measured

`tests/load_speed.py 6` at `3021fc47`: a release build, two workers with two threads and 512 MiB each, files and store in memory. It was run once, on a machine with a load of 90 on 32 cores.
The rates are rows for each second of all nodes' processor time, until the commit; later merges are not counted. The first release can't load files, so there is nothing to compare with.

| | no key | a key, into an empty table | a key, a second month | goal |
| --- | --- | --- | --- | --- |
| Parquet, 4 columns, 6M rows | 1,579,000 | 1,846,000 | 1,770,000 | 1,000,000 |
| CSV, 4 columns | | 648,000 | 758,000 | 500,000 |
| Parquet, 20 columns, 1.2M rows | 214,000 | 200,000 | 225,000 | 1,000,000 |
| CSV, 20 columns | | 109,000 | 109,000 | 500,000 |

Another table's view stayed within 1.8 s. **Wide rows miss the goal by a factor of five.** They have 190 bytes, with eight strings. Nothing has been tuned.

Two workers of 128 MiB loaded 7M wide rows, or 1,293 MiB, into a keyed table that had 500,000. They held 113 MiB at most, and the other view stayed within 2.3 s. That took 125 s, at only 48,000 rows for each second of a core.
Its profile is flat: of the first 22 functions most are the kernel's, for switches of threads and page faults, and the only one that decodes is Snappy, at 1%. An epoch takes 2 MiB of rows there, so the likely cause is the fixed cost of
epochs, and of merging their small runs. If so, readers that write runs themselves are the next thing to try.

Of 70 variants of one CSV, as people and spreadsheets save them, 31 were refused with their line, among them those with empty lines. The rest were read as written, so `,,,` is a row of NULLs. Nothing was changed for them, as `COPY` keeps PostgreSQL's rules.
