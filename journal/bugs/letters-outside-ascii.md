# `upper('Montréal')` was `MONTRéAL`, and `ILIKE` missed it

- **Showed as.** A search for `'%MONTRÉAL%'` found nothing, and `\w+` split words at their accents. No collation gave another answer.
- **Found by.** A tester who worked as a data team would, a model.
- **Cause.** All text was in the collation `C`, where only ASCII letters have a case or a class.
- **Fix.** Seamline's own text is in `C.utf8`. Each function of case or class has a twin (`sql/scalar/unicode.rs`), and the binder picks one by its
  operands' collation (`sql/bind/ctype.rs`). The old functions stay, for `COLLATE "C"` and for text that follows a database in `C`. Order is by bytes, as before.
- **The upgrade** plans the views again that use such a function. Counting a revision would not have been enough: it keeps the stored plan, in which
  the pattern of `ILIKE 'MONTRÉAL'` had been folded to `montrÉal`, which would then have matched nothing at all.
- **Regular expressions.** Three ways were weighed, and only the last was built.
  - Unicode's classes as they are. The lazy DFA can't find a word's boundary outside ASCII, and `\w{1,255}` would repeat an automaton of 700 ranges 255 times.
  - Classes cut down to the characters of each batch. Whether a pattern is too complex would then depend on the rows, so a retraction might not cancel.
  - An alphabet for each pattern (`sql/scalar/regex/alphabet.rs`): characters that it can't tell apart share one symbol. Patterns without such a class skip it.
- **Also checked.** Some 2,100 characters against PostgreSQL 15 on glibc 2.36, for their case and each class. `::text COLLATE "C"` used to drop its clause, and now keeps it.
- **Not kept.** A stored column has no collation of its own, so `COLLATE "C"` in `CREATE TABLE` is accepted and changes nothing.
- **Cost.** A batch that is all ASCII takes the old kernels, after one pass over its bytes. Not timed.
- **Tests.** `tests/test_letters.py`.
