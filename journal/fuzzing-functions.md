# Fuzzing the functions against PostgreSQL

**The problem.** Recorded answers cover the cases that their author thought of. Other engines' test suites found ten wrong answers that ours had missed.

**The design** (`tests/fuzz/calls.py`). A list of functions in the fuzzer would go stale, and one exported by the engine would miss the overloads that it lacks.
So PostgreSQL's catalog proposes all of its functions, operators and casts, and each name that Seamline accepts in a view is called with *all* of PostgreSQL's
signatures for it: 180 functions and 38 operators today. Arguments are typed, untyped, of a wrong type, NULL, equal to each other, damaged, or earlier calls. Each
call is made on constants, which the binder folds, and again on columns. The column's name and type, the values and the SQLSTATE must be the same.

```
SEAMLINE_PATIENCE_S=600 FUZZ_CALLS=1000000 pytest tests/language/test_functions.py -n 4 -rP     # fresh seeds; the suite runs 20,000 on a fixed one
```

**What is not counted as a difference,** and is left out of the count of calls:

- a refusal by name or for size, about 2% of the calls, or a call that takes PostgreSQL over a second;
- a statement that both reject, where one calls it ill-typed and the codes differ, under 0.1%. PostgreSQL also tries types that we lack.

`cbrt` may differ in its last bit, and `min` may show either of `1.0` and `1.00`. Sums of floats, and functions of the clock or the catalog, are not compared.

**What it found.** 534 differences in the first 20,000 calls, 207 in the next 120,000, then 37, 12 and 6 in each 240,000, and 10 in 334,000. The wrong values among them:

- `jsonb - NULL` gave its left side; `'%%a' IN (...)` and numbers in lists ignored the list's common type; `to_date` skipped text by rules of its own.
- `json_agg` of arrays lacked its line breaks; timestamps as JSON keys lacked their `T`; a path through a repeated key took the wrong one; a step such as `' 1'` was no index.
- `width_bucket` of a tiny float, `date_part('epoch')` in its last digit, `log(0.5, 'Infinity')`, `to_char(t, '')`, a `boolean` as a `name`, `make_timestamp` with a negative field.

The rest were errors where PostgreSQL has a value (negative `oid`s, `0e382483`, `lcm(0, min)`), values where it has an error, and `42883` for overloads that deserve `0A000`.
Dates, intervals and regular expressions had just been rewritten by PostgreSQL's rules, and gave one difference between them.

A later run of a million calls found four more, all fixed since: `log` and `power` of `NaN`, and `IS DISTINCT FROM NULL` on `json`.

**Runs of a million calls,** each on four fresh seeds.

| Commit | Seeds | Differences |
|---|---|---|
| 961e5b8 | 858802988, 356692667, 1592990059, 3023278892 | 1: `-(-2147483648)`, fixed |
| 2233ae8 | 3701507000, 1826432501, 317169705, 1881454630 | 6, of three causes: `width_bucket` and `nullif` of `"char"`, fixed; `'20222022-003 BC'::date`, where PostgreSQL's arithmetic overflows and our error is right |
| fbf16ec | 4215597982, 3848318267, 1867293376, 480818428 | 3: `width_bucket`, fixed; two invalid inputs that both reject, with different codes |
| 5e0a37c | 2761363610, 1739354752, 3991120892, 3454190286 | 2, of that kind too: `'032768:'::int2`, and a JSON text cast to `timestamptz` |
| a1dc184 | 2369651177, 2242666764, 2554248126, 1624544669 | 1: `width_bucket` with 2147483647 buckets, where PostgreSQL wraps to a negative bucket and we report the overflow |
| 1ab3f0c | 253852930, 3067220308, 3972961476, 2606523620 | 2: invalid inputs that both reject, with different codes |
| b9a03e0 | 857774829, 3400992266, 1082697859, 1946441649 | none |

The four differences in codes were inputs with two faults, such as `'1e-1611638383:'::numeric`. We now report
[the one that PostgreSQL meets first](bugs/corners-of-functions.md).

**A wrong guess.** We expected the rare differences to be in arithmetic. Most were in *choosing* a function, for literals without a type.
