# The rest of SQL in views: three operators, and rewriting

**The problem.** Views took filters, groups, equi-joins and a top N. Analysts also write subqueries, windows, `ROLLUP` and
"the last 7 days". Each new operator has to be backfilled, kept up and simulated, so we wanted as few as would do.

| construct | becomes |
| --- | --- |
| `EXISTS`, `IN` | a *mark* join: each left row once, with whether it has a match |
| a full join | a left join, and a mark join the other way round |
| a comparison with `now()` or with an uncorrelated subquery; the NULLs of `NOT IN`; `> ALL` | `Compare` |
| windows; `string_agg` and `array_agg`; `INTERSECT ALL` | `Window`, whose functions are the SQL layer's own |
| grouping sets | one aggregate by all keys, and a small one over it for each set |
| a subquery correlated by equalities | a join to it, grouped by its side of those; any other, a join to its domain |

## Time is a bound that moves

`at > now() - interval '7 days'` and `price > (SELECT avg(price) ...)` are one problem: many rows against one value that
keeps changing. As a plain join, each change reads every row, on one worker. We weighed joining on coarse buckets of time,
on paper only: it takes several levels of buckets to make a tick cheap, and does nothing for the average.

So `Compare` keeps the rows in order of their values, spread over 128 keys, each with a copy of the bound. A move reads
only the rows that it passes. It gives each row -1, 0 or 1 and drops none, which lets the test stand under `OR` or in
`FILTER`. The time is a table of one row, written at each barrier while any view reads it. The price is that expired rows
are kept. A query's `now()` became the epoch's time too, or no one could check a view against its query.

## What it costs

10M rows with 1,000 inserts a second, 4 workers of 2 threads, one run each on a busy machine. Upkeep is `cpu_seconds` from
`seamline.views`.

| view | ready, s | upkeep, cores |
| --- | --: | --: |
| a count of the last 12 hours, of 24 | 2.6 | 0.020 |
| rows above the average | 5.6 | 0.020 |
| `NOT IN` | 1.0 | 0.005 |
| `CUBE` of two keys | 0.8 | 0.014 |
| `lag`, partitions of 10 rows | 3.2 | 0.012 |
| `lag`, partitions of 2,000 | 4.6 | 0.71, then 0.24 |
| a running sum, partitions of 2,000 | 5.1 | 0.66, then 0.35 |
| `string_agg`, groups of 2,000 | 4.9, then 13.1 | 0.75, then 0.42 |

The first `Window` (`d1affbf`) emitted a changed group twice and let the sort cancel it. The second (`aa2705d`) reads it
once and emits what differs. Its scan does the same work, so we put the 13.1 s down to the machine, but did not check.
A change still costs its whole partition: to read only a row's neighbours, the store would have to seek backwards. One
partition of 10M rows was neither ready nor refused after a minute; it is now refused in 2 s, by its size.

## TPC-H

- *Joins are ordered by keys, not statistics,* as a view may be made before its data. Lookups go first, dimensions before facts.
- *Q1 took 7.2 s.* Its product of three `numeric(15,2)`s may have 47 digits, so each row made a big integer. Such a sum
  is now taken in 64-bit limbs, each an ordinary sum: 1.1 s.
- *The 22 took 46 to 69 s* once admission began to try, for 3 s, any view that might fan out. It could not see that a chain
  of lookups keeps a key unique. It can now. Q21, whose subqueries pair lines of an order, is still tried.

## What the fuzzer found

It compares each view, and its query as a read, with PostgreSQL three times, between changes. No operator was ever wrong.

- In views, one refusal: `HAVING` reused a comparison with `now()` from `WHERE`, whose column the grouping had dropped.
- In reads, errors and a panic from DataFusion: `ORDER BY ... LIMIT 0`, and sorts from which it had left out keys that it
  knew to be equal. We guessed that only windows needed their keys hidden from it. Two runs of 10,000 views then failed
  3 seeds each, for `string_agg` and for plain sorts. The third passed, as did 10,000 from fresh seeds, at `cf8c514`.
- In PostgreSQL 15, two wrong answers about grouping sets, which the fuzzer now steers clear of. With the rows `(1, 1)`
  and `(1, 2)`, `SELECT rank() OVER (PARTITION BY a ORDER BY b) FROM t WHERE a = 1 GROUP BY CUBE (a, b)` ranks both first.
- Two queries met our limit of 5,000 operators (`54001`). Grouping sets copy their input, so the fuzzer now draws them
  only once in a query, and has not met the limit since.

**Not removed.** Which rows reach a failing expression still depends on the plan, here as in PostgreSQL. We could
evaluate such tests last, but PostgreSQL would still fail where we don't. So the fuzzer divides only in the outermost list.
