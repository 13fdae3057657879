# Independent tests of the fixes that came with format 28

Three testers, all models, read those fixes and tried to break them on real processes, for half an hour each. [bugs/](bugs/README.md) has their fixes, and [the known issues](../docs/known-issues.md) what is left of the second under Operations.
Causes are from reading. "Old" is `586a21a3`; where it passes, the find is a regression.

## Transactions, definitions and rights

| | what happens | promise | old | cause, and a fix |
|-|-|-|-|-|
| 1 | **A dump with a sink doesn't restore.** `CREATE SINK` has no `;`, so it swallows the next statement: a syntax error, and the first `GRANT` is lost. The fix's own test passes as its sink comes last. (`--clean` also emits `DROP RULE`: 0A000) | 108 | passes | `names.rs:116` `rule_definition`: pg_dump adds no `;`. Add it |
| 2 | **`SERIALIZABLE` loses a confirmed row.** `CREATE TABLE archive AS SELECT * FROM q; ...; TRUNCATE q` (or `DROP`) commits, and a row inserted meanwhile is in neither table. With `DELETE` it gets 0A000. The same after a plain `SELECT` | 100 | has it | `isolation.rs` goes by `changed_table()`, which is None for commands. Count TRUNCATE and DROP as writes |
| 8 | **A confirmed `DELETE` leaves its row.** With INSERT and DELETE but no UPDATE: `BEGIN; INSERT <existing key>; DELETE FROM pay; COMMIT` succeeds, and the old row stays. It should be 23505 or empty | 34, 96 | passes | `write_set.rs:375` (and `spill_rows`) drops the deletion of a `generated` key, which now includes a client's own keys. Keep the deletion, or the check that the key was free |
| 3 | In a `READ ONLY` block, a user without a built-in role gets 42501 from `seamline.views`, `sources` and `sinks` once any relation that it may read is dropped | 7, 81 | passes | `needs_to_see` has every readable relation, and `with_rights_of` takes a dropped one's grants away. Leave gone ones out |
| 4 | Such a block gets 42501 on a relation that was dropped, or replaced and then renamed. Nothing was revoked. rights.md now says so, but that contradicts the row | 7 | passes | `with_rights_of` finds an heir by name only. Keep dropped relations' last grants for 10 minutes |
| 5 | A dump fails to restore a materialized view on an analyst's plain view (42501; the view is missing) | 108 | has it | `OWNER TO` comes at once, and grants last. A restoring admin needs to pass `require_through` |
| 6 | After a `REVOKE` from the owner of a plain view, even an admin can't read the materialized view on it. rights.md says "unless they have that right themselves" | 154 | passes | `require_through` excuses only the hop whose own view is materialized. Carry that down |
| 7 | Under `SERIALIZABLE`, `ALTER; UPDATE; ALTER; UPDATE` (or `DELETE; ALTER; UPDATE`) on one or two rows gets 54000 "too large" | 96, 99 | passes | `held/statement.rs` returns `too_large()` to force the bulk path, which can't take these. At least give `needs_commit` |
| 9 | A full block's `INSERT ... VALUES (DEFAULT, ..), (1, ..)` gets 40001 with no other writer, each time | 97 | gave 54000 | `stage_put`: `has_generated_keys` covers the whole load. Use `generated_apart` |
| 10 | Without UPDATE, a large `INSERT` that repeats its own keys keeps one row of each; a small one gets 23505. No committed row is replaced | rights.md | no such rule | `add_to_load` strips `generated` before staging |

## Connectors

All are regressions, and [have since been fixed](key-changes.md).

1. **Silent false NULL (promise 125).** Load a table with a large `float8[]`; upstream changes that row's key; attach the topic. The array is NULL, with no reject. Old: a reject.
   `is_backlog` sets `may_be_repeated`, so the row under the *new* key is consulted. There is none, and `Replaced::doubt` (kafka/omitted.rs, arm `None`) doubts only `once_large`, which an attached table hasn't seen.
   debezium.md says that it "is rejected if there is none". Real Debezium
2. **A new change of key is taken for a repeat (124, 125).** No fault. Two transactions commit within one millisecond; the one that wrote first commits last; the other changes over 16 keys.
   The old row is deleted, its large value is gone, and reads give 22000. Four such writers left about 100 rejects.
   format/key_changes.rs: past MAX_LATEST, evicted positions raise `bound` over the other transaction's. Don't evict the current millisecond. Real Debezium
   Fails 6 of 6; old 0 of 4. The control failed once in 5, on a busy machine and at another offset; probably the documented 300 ms between halves, not confirmed.
3. **Deleting id 0 blocks the table (124).** Without schemas, identity DEFAULT, a column `NOT NULL DEFAULT 'new'` that holds another value. A false "USING INDEX" reject, which must be deleted by hand.
   format/expectation.rs `of_deletion` takes the made-up default for a logged value. Real Debezium
4. **A repeated deletion blocks the table (124).** Identity FULL (not declared), key 0. If a later commit had a lower lsn, `has_event_after` misses the repeat, and the absent row gives the same false reject.
   Hand-made events
5. **Upgraded table without schemas: `SET doc = NULL` on a large jsonb *object* blocks it (150).** A new table takes it. `may_have_missed` is true for ever after an upgrade, and the stored value isn't checked to be an array.
   The upgrade notes don't name it. Real Debezium
6. **Upgraded or attached table: any NULL `text[]` behind a compaction gap blocks it (118, 150),** though the column never had a value. A new table takes it.
   `doubt` uses `columns.first().filter(is_behind_gap)`, which includes `NullUnlessLarge`. Perhaps meant as caution, but it hits ordinary outages. Hand-made events, gap by relay
7. **Another program's logical message is now held in a worker's memory.** One of 400 MB took a 256 MiB worker to 408 MiB. Rows stay right.
   postgres/follow.rs asks for `messages 'true'`.

## Operations

1. A replica of the bucket still takes the original's sinks if its endpoint is given by `AWS_ENDPOINT_URL_S3`, which `store/bucket/fingerprint` doesn't read; by the code, also if the original names no endpoint.
2. So does a replica on which an upgrade is rehearsed, as the first endpoint inherits the old fingerprint.
3. A leader that restarts with a newer binary still upgrades the log, if no old worker answers at that instant (`node/coordinator/standby`).

285 new views stayed exact through kills, pauses, joins and upgrades.

## Changed checks that are weaker than before

- Chaos falls back on recomputation for a subscriber, without evidence that its view trailed. The simulation excuses a cancel on the engine's own notice.
- The benchmark counts a view that never catches up as only late. No scenario of shedding checks a refusal's reason beside shed views.
- Two tests of the first release's Kafka tables lost assertions, and that of another producer's arrays now demands a declaration.
- While the log is down, `/metrics` gives one series without a password, against promise 72 as written.
