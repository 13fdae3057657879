# `restore` and `rebuild-log` failed without etcd's first member, hung, or refused an old log

- **Showed as.** Both always gave `57P03` while the first of three members was down. `restore` never ended if etcd took no write. A log from over 256 leaders ago was called another cluster's.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** A read asked one member, and only nodes repeat it. An append is tried until it is decided. A lineage keeps 256 terms, and an older one counted as foreign.
- **Fix.** A read tries each member. A command's append gives up after 20 s. A position from before the kept terms counts as the cluster's own, whose id must still match.
- **Also checked.** Members in another order counted as another site; locations are now compared as sets.
- **Cost.** A read of an etcd whose three members are all silent fails after 6 s, not 2.
- **Tests.** `tests/storage/test_log_commands.py`; `a_log_from_before_the_terms_that_a_lineage_keeps_is_rebuilt`.
