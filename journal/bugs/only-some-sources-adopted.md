# `ADOPT SOURCES` succeeded, and adopted only some of many sources

- **Showed as.** With 30 followed tables and a slow store, the statement returned after 20 s, and tables stayed `stopped`. Without it, a copy still showed most of them as `running` by then.
- **Found by.** A tester of the operator's tools.
- **Cause.** Each table was detached in a commit of its own. [The wait for those](a-copy-said-it-was-following.md) ended after 20 s, and the statement went on as if all were.
- **Fix.** All are detached in one commit. `ADOPT SOURCES` waits for it each time, and gives `57P03` if it hasn't come after 20 s.
- **Cost.** That error, where commits have stopped.
- **Tests.** `test_copies.py`: `test_adopting_a_moved_cluster_with_many_sources_adopts_them_all`.
