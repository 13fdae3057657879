# A counter of revocations for each role

**Problem.** A block or a cursor reads an earlier catalog, and a `REVOKE` must still stop it. If its table has since been dropped or moved, the latest catalog no longer has the grants that concerned it.
Format 30 kept a history by object, with identities that outlasted renames, and [still missed a case](bugs/rights-outlived-their-records.md).

| option | verdict |
| --- | --- |
| Also record each schema that a table has passed through | One more history, with its own bound, for one more case. |
| Any revocation from a role ends all of that role's blocks | Simple, but a routine `REVOKE` would fail every long report and dump. |
| **The latest grants for what has stayed in place; for the rest, the earlier grants until anything is revoked from the role** | Chosen. It deletes the identities, their succession, and the bound of 4,096 revocations. |

**Cost.** A block fails needlessly if its table is dropped, replaced or moved, and one of its roles also loses some other privilege. A new transaction cures that.

**Grants.** One epoch of the last grant for each role would have kept a subscriber from resuming after any unrelated `GRANT`, so grants stay dated by user and relation.
A store of format 30 may have come from one that dated none, and can't tell. So for all but admins, the upgrade from any earlier format counts as a grant, as of the last epoch that the earlier release committed.
A migration doesn't know that epoch: it leaves a mark, and the first leader dates it. That deletes the special reading of format 29's notes.
