# Files as they are

## The problem

A trial as a new team would make it loaded none of its history: Parquet with structs and maps, a folder whose older files lack a column, Brotli, JSON Lines, zstd, CSV in Hive's folders, and a file with one bad price.

## Choices

| question | chosen | what lost, and why |
| --- | --- | --- |
| A column that a file lacks | Its default. Each reader reports which columns it has found, and one that no file has is an error. | The default without that check: a misspelt column would load as NULL. Reading all footers first: a second request for each file, from one worker. |
| The same in JSON | A notice, as sparse members are usual; an error only if no column matches. | An error would stop a daily load on the day without a coupon. |
| JSON Lines | One more format of the loader that reads CSV, with the Kafka connector's scanner. So it has the same cutting, lines in errors, input functions, and `FROM STDIN`. | Arrow's JSON reader, not tried: it has its own rules for times and numbers. |
| Whether a CSV has its folders' columns | The number of fields in the file's first line. Writers differ, and files with all columns loaded before. That could misread, and [was replaced](table-formats.md#csv-in-partitions). | Deciding for each line would take a short line for a whole one. An option would be one more thing to find. |
| `ON_ERROR ignore` | PostgreSQL 17's rule: only values that aren't of their type. After the first, each value of that column in the batch is tried alone. | Skipping lines with a wrong number of fields too would turn a wrong delimiter into an empty load. |
| Compression | By the name. A file's first bytes only name its form in an error. | Going by the bytes would take a request for each file before the files can be cut. |

## Measured

`tests/file_forms_speed.py 1`: a million rows of six flat columns, and for "nested" a struct, a list of structs and a map. The figures are processor seconds of all nodes until the commit, as the median and the range of three loads.
DuckDB 2.0 loads the same file into a stored table, with `json` for `jsonb`, in turn with each of those. These were incremental release builds, with files and stores in memory, on a machine with a load of 80 to 110 on 32 cores.
The two builds ran one after the other, so differences under about 20% are noise.

| file | first version | now | DuckDB, beside "now" | ratio |
| --- | --- | --- | --- | --- |
| flat Parquet | 0.61 (0.59 to 0.71) | 0.64 (0.59 to 0.66) | 0.68 | 0.9 |
| nested Parquet | 4.35 (4.12 to 4.44) | 2.77 (2.66 to 3.90) | 2.05 | 1.4 |
| flat CSV | 1.43 (1.43 to 1.58) | 1.20 (1.13 to 1.28) | 1.11 | 1.1 |
| flat JSON | 1.89 (1.83 to 2.11) | 1.39 (1.34 to 1.56) | 0.98 | 1.4 |
| the same in zstd | 1.59 (1.54 to 2.12) | 1.60 (1.37 to 1.81) | 1.07 | 1.5 |
| nested JSON | 5.96 (5.65 to 6.28) | 5.36 (5.29 to 5.53) | 3.49 | 1.5 |

DuckDB's time for nested JSON ran from 2.4 to 3.6 s over all runs, so that ratio may be as high as 2.2.

Four changes lie between the two builds. They were not timed apart, but the first alone reaches nested Parquet, and the next two alone reach the flat text files:

- Nested Parquet was printed as JSON and parsed again. Now each level becomes a column of `jsonb`, and a struct's keys are sorted once (`sql/value/json/nested.rs`).
- A batch's text is checked for UTF-8 at once. Checking each value took about a tenth of flat JSON's time.
- ISO timestamps skip the tokenizer. A test compares the two ways.
- The parser of `jsonb` grows its buffers less often.

What stands in the way for nested JSON: a nested value is scanned twice, to find its end and then to build it. No function takes over 8% of the profile.

Of 49 variants of one file of JSON Lines, 31 gave the same rows, 7 gave the rows that their change called for, and 11 were refused with their line or their form. `NaN` without quotes and lines that end in a lone CR are among those.

## What testing found

All three were silent:

- JSON's `1701011201`, which is seconds since 1970, became a day of the year 170101, as SQL reads those digits. pandas' durations in milliseconds became seconds. A number is now refused for any date, time or interval.
- Beneath `day=5/`, a file with the header `id,day` went into `(id, day, note)` with its days as the notes. A header that names a folder's column now shows that the file has it.
- In a table with the columns `t` and `"T"`, a Parquet file that lacked one gave it the other's values.
