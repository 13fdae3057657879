# A worker with another key took a database's tables down, also after it had left

- **Showed as.** After one `CREATE TABLE` through such a worker, all older tables of that database were `down` on every other, until a table was created again.
- **Found by.** A tester of the operator's tools.
- **Cause.** The tables of a database share one password, which each new table gives anew. That replaced it with one under a key that no other worker had.
- **Fix.** A node replaces only the encrypted passwords that it can read, and keeps the others beside its own. Each node uses the newest that it can read.
- **Options that lost.** To refuse the statement would end the way back from a lost key. To compare keys at admission was not tried: such a worker is still
  admitted, and what falls to it is `down`, and says why, until it leaves.
- **Cost.** A slot's settings may hold several ciphertexts. One under a key that no node has any more stays until the database's last table is dropped.
- **Tests.** `test_copies.py`: `test_a_table_that_is_created_through_a_worker_with_another_key_stops_no_other_once_that_has_left`.
  `connectors/src/vault.rs`: `a_node_replaces_only_the_passwords_that_it_can_read`.
