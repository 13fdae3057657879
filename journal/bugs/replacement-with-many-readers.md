# Replacing a view with many readers stalled the leader, and coordinators deposed each other

- **Showed as.** One `CREATE OR REPLACE MATERIALIZED VIEW` under 900 large readers stopped all commits for 17 to 28 s, with up to nine leaders in turn. The replacement could be lost, with `40003`.
- **Found by.** A tester, a model, on the release's binary.
- **Cause.** Each reader gets a shadow. The leader started one queued view at a time, and after each went over the whole catalog and walked every plan: the readers squared, times a plan's size, in one step.
  A standby took over, found the same replacement, and did the same.
- **Fix.**
  - One pass over the catalog starts all views that can start, up to 100 for a barrier (`control/builds/queue`). A barrier also creates at most 100 shadows on a replacement, and swaps in at most four replacements.
  - A view remembers what its plan reads (`core/catalog/upstream`). The indexes that views want are listed once for each shape (`control/catalog/indexes`), and the readers of all replaced views are found in one pass (`control/catalog/shadows`).
  - The leader yields between the views that it lowers for a commit.
- **Where else we looked.** A new leader lowered every view before it answered any node, so a large catalog alone could have had it deposed. It now does that while it hears its workers and its standbys.
  `REFRESH` of a view with many readers, and views that wait for one upstream or one index, go through the same queue.
- **Cost.** Of 5,000 views that could start at once, the last starts 50 barriers later.
- **Tests.** `test_commits_go_on_under_one_leader_while_a_view_with_900_large_readers_is_replaced`, and `control/scenarios/pieces.rs`.
