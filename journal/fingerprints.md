# Fingerprints of flows

**Problem.** A view's graph is not stored. It is lowered from the catalog at each recovery, and again when something upstream changes. Its
arrangements and scan positions go by number, so they are right only if each lowering gives the same flows. Nothing checked that, and one
choice, which broadcast joins share a scan, went by the depth of the upstream views.

**Decision.** Three parts:

- Lowering can't see depth. Flows are formed by stages, which are the view's own, and get their rounds in a last pass.
- Each graph records the graphs that it was lowered from, and is forgotten with any of them. So a running view has the graph that a recovery
  would give it, rounds included.
- A fingerprint covers each arrangement's order, and each flow's stage, inputs, input keys and targets. A view keeps that of the graph that
  made its state, and commits it with its scan positions. No epoch runs while the two differ: the leader has the view built anew, as after damage.

Only a move to another index, or off its seeds, changes a view's fingerprint on purpose. It has no scan positions then.

**Options that lost.**

- *Store the graph.* Rounds and unused columns' types must still follow upstream, so a stored graph would have to be patched, and the
  catalog of 900 views would grow by all their transforms.
- *Build every reader anew after a replacement.* They would be unreadable meanwhile, which the replacement exists to avoid.
- *A fingerprint of every view in every manifest.* Without positions there is only state, whose layouts a manifest already has, and a
  recovery already compares.

`tests/views/test_lifecycles.py` hunts for other forms: random replacements, alterations, indexes and faults amid paused backfills, against PostgreSQL.
At b9a03e0, 130 long lives with seeds between 164853070 and 164853305 showed no difference.
