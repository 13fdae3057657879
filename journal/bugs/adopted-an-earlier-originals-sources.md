# `ADOPT SOURCES` in a moved copy dropped its original's slot

- **Showed as.** A copy kept a detached table of its original's, created one of its own, and was moved. `ADOPT SOURCES` took both. If the original wasn't reading just then, its replication slot was dropped, and its tables needed `REFRESH TABLE`.
- **Found by.** A tester of the operator's tools.
- **Cause.** A detached source forgot whose it had been.
- **Fix.** It keeps its former owner, however often it is moved. The statement adopts only the sources of the latest one, and names the others in notices.
- **Cost.** New versions of the store's format and of the protocol. A cluster that was moved twice, and got a source in between without adopting the older ones, needs the statement twice.
  So a second `ADOPT SOURCES` in a moved copy does take its original's sources, as the first does in a copy that has none of its own to adopt.
- **Tests.** `test_copies.py`: `test_a_copy_that_is_moved_adopts_its_own_sources_and_spares_its_originals`, `test_the_sources_of_two_former_owners_are_adopted_in_turn`.
