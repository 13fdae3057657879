# Subqueries over a band, and joins on arrays

**The problem.** Three views from public bug reports of other systems were refused or never ready, though another spelling of each took a second:
`NOT EXISTS` over a time band beside `now()`, a correlated count of the preceding hours, and a join on `= ANY (array)`. `EXPLAIN` showed a join by the equality alone, or by nothing.

**The first two had one cause.** `at + interval` can overflow, so the planner put each such test under a condition, to keep its errors from rows that don't reach it.
The range join didn't see through that condition. Now it does, and an end that fails becomes an open end: the row then meets all candidates, and the test itself raises the error or not.

## Options

| for | | |
| --- | --- | --- |
| errors | Call `at + interval` infallible | Not built. It can fail, and security barriers rely on that list. |
| a band's aggregate | The range join alone | Built, and used where bands are few. Six hours of 3M rows in 20 shops are 3.2 billion pairs. |
| | A window over the rows and the outer query's distinct values, joined back | Built: 4.2 s for that count. Used under a guard, and for `LATERAL`. |
| | **A window over the rows and the outer rows themselves** | Built: 1.4 s. It saves two stages. |
| | One window, if both are the same table | Not built. It would halve the rows, for one spelling. |
| `EXISTS` | Stop at the first match | Not built. A view retracts errors pair by pair, so it must test the same pairs each time. |
| | **Each row answers for the bands that start after the row before it** | Built. A band of a day was not ready in 10 s; now 0.44 s. It adds a stage, so a sample must show over 32 pairs a row. |
| an outer join on its left side's array | A union of the pairs and the unmatched rows | Not built. It needs the same search for the unmatched rows, and a rule for each kind of join. |
| | **Match the distinct left values, and join those back** | Built. It stores the pairs once: 1.3 s, where the inner join takes 0.16. |
| `b.id <> a.id` | `EXCLUDE CURRENT ROW` | Not built. It needs a proof that both sides are the same row, and doesn't serve `b.usr <> a.usr`. |
| | **Subtract a second window, with `id` as a further key** | Built: 4.0 s for the count over six hours. It serves counts and exact sums alone. |
| long arrays | Test all pairs, as before | 20 arrays of 5,000 elements and 300 rows took over 12 s on a busy machine. |
| | Copy the array with each element | Built first. Those arrays made 3 GB of copies, and reads ran out of memory. It stays for arrays that a sample shows to be short. |
| | **Repeat a digest, and join the pairs of digests back** | Built: 0.1 to 0.9 s for those. The `LEFT JOIN` below takes 0.85 s this way, and 0.80 with copies. It adds two stages. |

An operand such as `price * quantity` may fail only for a row that is in some band. A window computes it for all, so it hands each band its first failing row, and the band computes the operand again.

## Measured

3M events, two workers of one thread on four cores, a debug build with optimizations, no load, single runs. A change's cost is the processor time of both workers for one
statement, of which 8 to 12 ms are spent without any view. DuckDB 2.0 had two threads, and was stopped after 10 s on the rows marked †.

| | ready, s | an appended row, ms | an updated row, ms |
| --- | --: | --: | --: |
| `LEFT JOIN ... = ANY` † | 1.3 | 16 | 13 |
| `JOIN ... @> ARRAY[x]` † | 0.16 | 17 | 15 |
| `NOT EXISTS ... = ANY` | 0.09 | 13 | 10 |
| `<@` of two columns † | 2.8 | 15 | 16 |
| `&&` of two columns † | 6.4 | 19 | 17 |
| `NOT EXISTS` over two minutes, beside `now()` † | 0.35 | 15 | 11 |
| the same as `b.at - a.at <= interval` | 0.31 | 16 | 15 |
| `count(*)` over six hours † | 1.4 | 15 | 9 |
| `count(DISTINCT)` over three minutes † | 2.0 | 7 | 6 |
| `avg` over an hour, without a key | 4.9 | 43 | 74 |

**What stands in the way.** Arrays are stored as text, and `&&` parses two for each pair. A band without a key is one partition, which one worker stores, and an update changes 3,600 results.
A band of months still forms its pairs. So does one with a further test between the two rows, other than one `<>` under a count or an exact sum.
The window computes a band's ends for all rows, so one that overflows fails the view even if no row has its key.

**A wrong answer before it landed:** with `b.at < a.at` alone, an outer row whose time was NULL sorted last, and so had all rows in its frame. The comparison with PostgreSQL found it.
Over 1,000 random queries (`tests/views/test_band_and_array_fuzz.py`) then found no other.

**A wrong guess:** that a band is always written with `BETWEEN`. Of 21 other spellings, three subtracted the two times, and were refused until `sql/rel/differences` was added.
