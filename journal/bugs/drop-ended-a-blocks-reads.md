# A `DROP` took a `READ ONLY` block's rights away

- **Showed as.** `42501` from a relation that had been dropped, and from `seamline.views`, although nothing was revoked.
- **Found by.** A tester of transactions, a model.
- **Cause.** Grants go with their relation, so the block couldn't tell a `DROP` from a `REVOKE` and a `DROP`.
- **Fix.** The catalog logs its latest 256 revocations of `SELECT` and `USAGE` (`core/catalog/revocations`). Keeping dropped relations' grants would have grown with each dbt run. A worker that watched the commits would miss a `REVOKE` in the same one as the `DROP`.
- **Also checked.** Replacements, renames, a new relation of the same name, and another user's revocation. A second tester found that the first fix missed schemas and renamed replacements, and ignored later grants; so a revocation on any newer object now counts.
- **Cost.** One more stored field. A block that has missed more revocations, or has lost its right on a newer relation, is still refused on a dropped relation.
- **Tests.** `test_a_block_keeps_its_epoch_unless_its_own_right_is_revoked`, `test_a_block_goes_by_the_latest_grants_whatever_has_become_of_its_view`.
