# `upper('Montréal')` was `MONTRéAL`, and `ILIKE` missed it

- **Showed as.** A search for `'%MONTRÉAL%'` found nothing, and `\w+` split words at their accents. No collation gave another answer.
- **Found by.** A tester who worked as a data team would, a model.
- **Cause.** All text was in the collation `C`, where only ASCII letters have a case or a class.
- **Fix.** Seamline's own text is in `C.utf8`. Each function of case or class has a twin (`sql/scalar/unicode.rs`), and the binder picks one by its
  operands' collation (`sql/bind/ctype.rs`). The old functions stay, for `COLLATE "C"` and for queries that read only followed tables. Order is by bytes, as before.
- **A first design lost rows.** It gave each column its own ctype: `C` if followed, else `C.utf8`. A tester showed that `upper(own.w) = upper(followed.w)` then misses equal texts, and that
  a plain view's rows depended on its reader. Now a query has one default, and a view keeps its own. The same tester found that marking `COLLATE "C"` by a cast turned key lookups into scans
  and broke stored views, so keys drop the mark; and that 63 symbols for a word's characters were too few, so those take two bytes.
- **The upgrade** plans the views again that use such a function. Counting a revision would not have been enough: it keeps the stored plan, in which
  the pattern of `ILIKE 'MONTRÉAL'` had been folded to `montrÉal`, which would then have matched nothing at all.
- **Regular expressions.** Three ways were weighed, and only the last was built.
  - Unicode's classes as they are. The lazy DFA can't find a word's boundary outside ASCII, and `\w{1,255}` would repeat an automaton of 700 ranges 255 times.
  - Classes cut down to the characters of each batch. Whether a pattern is too complex would then depend on the rows, so a retraction might not cancel.
  - An alphabet for each pattern (`sql/scalar/regex/alphabet.rs`): characters that it can't tell apart share one symbol. Patterns without such a class skip it.
- **Also checked.** Some 2,100 characters against PostgreSQL 15 on glibc 2.36, for their case and each class. `::text COLLATE "C"` used to drop its clause, and now keeps it.
- **A column's own collation** was at first accepted and dropped. Since format 32 the catalog has it, and the binder ranks a `COLLATE` above a column's and that above the default, as PostgreSQL does.
  Two neighbours came with it: `pg_dump` writes the clause after the `DEFAULT`, where the parser took it for a part of that expression; and a `RETURN` body must see its parameters in the default.
  Older stores never recorded the clause, so their columns need an `ALTER`.
- **Cost.** A batch that is all ASCII takes the old kernels, after one pass over its bytes, and so does each such row in a regular expression. Not timed.
- **Tests.** `tests/language/test_letters.py`.
