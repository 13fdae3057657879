# Each step of a recursion computed a volatile `WITH` query again

- **Showed as.** A `WITH` query of `random()` had another value in each step.
- **Found by.** A reviewer of the code, a model.
- **Cause.** A `WITH` query is computed at each reference, and so a volatile one is refused if it has two. A recursive term is one reference that runs many times.
- **Fix.** A reference there counts as a second, and gets `0A000`. The first term may read it, and pass its values on.
- **Cost.** None.
- **Tests.** `tests/language/test_volatile_queries.py`.
