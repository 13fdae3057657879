# A retention guessed the zone of local times, and deleted live rows

- **Showed as.** A stream sent new rows in UTC and in New York's time to one `timestamp` column. Those from New York were deleted at once.
- **Found by.** A tester of the promises, a model.
- **Cause.** The retention took its zones [from sessions](retention-in-another-zone.md), and for streams from the age of the newest row. No rule can tell an old row of UTC from a new one of the west.
- **Fix.** A retention on a `timestamp` or a `date` must have `retention_timezone`. The guessing is deleted, with the commit that each new zone's first write waited for.
- **At first** that lost the new rows of a session west of the named zones, whose zone format 30 had added. The binder now refuses a write that gives the column a time of such a session's zone.
- **The upgrade** adds UTC-12 to such a retention, unless it lists UTC. Format 30 doesn't record whether any other zone was named or came from a session, and a session's zone says nothing of streams or later sessions.
  Adding it only to empty lists would have left those tables losing rows.
- **Not changed.** UTC still counts beside the named zones. Earlier dumps leave it out of their lists, and would otherwise restore tables that delete early.
- **Cost.** Upgraded tables keep rows up to 12 hours longer, until their zone is set.
- **Tests.** `test_retention_zones.py`.
