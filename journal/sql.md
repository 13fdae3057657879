# SQL: a binder and an evaluator of our own, with DataFusion running the operators of reads

**The problem.** Whatever we accept must give PostgreSQL's answer, in views, reads and edits alike. DataFusion's SQL
differs in ways that raise no error: integers wrap, `avg(int)` is a float, `1` is a `bigint`, `2.50::int` is 2, a
quotient of decimals stops at 6 digits, `float8 / 0` is infinity. We knew from running both side by side beforehand.

**The options.** The first was weighed on paper and not built, so it has no numbers.

1. *Let DataFusion plan, and mend its plans.* By the time a rule sees the plan, literals have been typed and casts
   inserted by other rules, and the list of differences has no end that we could see: one that we had not met would be a
   wrong answer. Its decimals also have one scale for a column, and `avg` has one for each value.
2. *Bind `sqlparser`'s syntax ourselves.* More code, but the default is reversed: what we did not write is refused.

We chose the second. The binder makes a small relational tree, with expressions that only our evaluator runs. That
tree becomes either a view's plan or DataFusion's logical plan, where expressions are opaque functions and the logical
optimizer never runs. So a view and a read of the same query share every line that decides a value.

**What follows from it.**

- *`numeric` has two forms.* Where all values have one scale and fit 38 digits (`numeric(10,2)`, its sums and products,
  `sum(bigint)`), it is a 128-bit integer. Otherwise it is bytes that sort as the numbers do, with the scale last.
- *Equal is not identical* for `0` and `-0`, `1.0` and `1.00`, `1 day` and `24 hours`. The engine compares bytes, so
  groups, joins and sorts use a key, and a group shows the least of its members. A unique form alone would have
  printed `price * 1.10` without its last zero.
- *Sums of floats are exact:* each value is an integer in a bucket for its power of two, and the total is rounded once.
  Reads do the same, so that a view equals its recomputation to the last bit.
- *Subqueries are joined to the distinct values of the outer columns that they read.* That one rule covers every
  correlation, inequalities and `LIMIT` included, which DataFusion's rules do not.

- *Arrays and `jsonb` are stored as PostgreSQL prints them,* and compared through a key. Arrow's lists would have needed an order, a
  packing and a hash in the store, and were not tried. As text they cost the engine nothing new, `array_agg` is a `string_agg`, and
  a part of a `jsonb` is a substring. The price is that each function parses its argument again, and there is no `min` of arrays.
  For `jsonb` that proved too high, and it now has [a binary form](jsonb.md).

**How it was checked.** The answers in `crates/sql/tests/postgres/cases` are recorded from PostgreSQL 15, and each query
there is run both as a read and as a view.

[A fuzzer of all functions](fuzzing-functions.md) is now part of the tests. Before it, two throwaway fuzzers then compared a running cluster with PostgreSQL: about 7,500 random queries, 3,000 readings of
views between random edits, and 18,000 calls on random constants. No value differed, but for the last digit of a few
floats and the sign of a sum of negative zeros. The other differences were in which rows reach a failing expression or a
malformed `LIKE` pattern, and in the length or precision reported for a column once PostgreSQL has folded its `CASE`.

The functions of arrays, JSON, patterns, templates and zones had 50,000 random calls of their own. They showed that `to_timestamp`
took texts that are too short for their template, and that `jsonb_set` missed an error inside an empty array; both are mended. What
remains is which of two errors a malformed text gets, stray separators that `to_timestamp` refuses, and
what a repeated group captures (8 of about 1,100 calls of `regexp_match`).
Hostile constants found two functions that ran for minutes or nearly: a logarithm to a base within 1e-16000 of 1 (99 s), and a
`jsonb` of 3,000 numbers such as `1e100000` (31 s). Both are now refused.

**Wrong guesses.** We took "the shortest digits that read back" to have one meaning. Rust and PostgreSQL break ties
differently, and only Rust will print a number that lies just between two floats, so `1e23` came out unlike there. We
took `sqlparser`'s PostgreSQL dialect to have PostgreSQL's keywords: trying each of its own as a name found 42 that
failed somewhere, `top` among them. And we took DataFusion's aggregates to return their argument's type; `string_agg`
returns a wider string, and our evaluator panicked on it. Every operator's output is now cast to the types that we
expect.
