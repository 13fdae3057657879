# `jsonb` in a binary form

**The problem.** A `jsonb` was stored as PostgreSQL prints it, and each `->>` skipped over the whole text. Ten fields cost ten times what one did.

**The options.** Only the last was built.

1. *Parse once for all the fields of a projection.* It needs a pass over plans, and one field would still cost a whole parse.
2. *The printed text with an index beside it.* Output stays a copy, but strings must still be unescaped, and every value grows.
3. *A binary form* (`value/json/binary.rs`): each array and object has the ends of its parts, in 1, 2 or 4 bytes, and keys are sorted. A part is a slice
   that is a value too. Numbers stay text, so `->>` is a copy. A lookup first tries the place that the key had in the row before.

Equality, order and grouping still go through a key, as `1.0` equals `1.00`.

**The figures.** Processor seconds of one worker of 4 threads for `CREATE MATERIALIZED VIEW`, the median of three, on a busy machine, so good to about 20%.
The table has 2M documents of 22 keys and 430 bytes, and a field is `sum((d ->> 'field_3')::int)`.

| | text | binary |
| --- | --: | --: |
| `count(d)`, which only scans | 0.28 | 0.36 |
| one field | 3.19 | 0.68 |
| ten fields | 33.9 | 2.17 |
| `d @> '{"field_3": 6}'` | 4.59 | 1.37 |
| `sum(length(d::text))` | 0.38 | 4.26 |
| building and loading the documents, once | 49 | 25 |
| stored, MB | 878 | 829 |

Trying the key's last place first came later, and changed nothing beyond the noise (0.60 and 2.09). Ten fields now cost less than one did, but still three times what one does now. Printing whole documents is eleven times dearer: that is the price.
