# New views waited for an index whose builder waited for a trailing view

- **Showed as.** Views stayed `queued`, among them the replacement of the trailing view itself, which closed a circle.
- **Found by.** A tester of the core, a model.
- **Cause.** Any unlimited backfill counted as one that would soon share its indexes.
- **Fix.** One that reads a trailing view doesn't.
- **Cost.** Such an index may be built twice, and is merged later.
- **Tests.** `test_no_view_waits_for_the_index_of_one_whose_upstream_trails`.
