# A copy of a copy adopted its sources for the first copy

- **Showed as.** `ALTER SYSTEM ADOPT SOURCES` succeeded just after such a cluster had started, but some of its tables stayed `stopped`, and asked for that statement.
- **Found by.** Reading the code.
- **Cause.** A detached source records the store that would adopt it, and a further copy has to detach it again. [The statement's wait](a-copy-said-it-was-following.md) took any detached source for settled.
  So the first copy became the owner, and the source was detached once more.
- **Fix.** It waits for every source that another store was the last to own or detach.
- **Cost.** That wait, in a copy of a copy too.
- **Tests.** `test_copies.py`: `test_a_copy_of_a_copy_adopts_sources_for_itself`.
