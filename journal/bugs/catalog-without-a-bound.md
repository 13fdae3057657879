# Twenty short statements made the catalog too large to start from

- **Showed as.** The worker and the coordinator took a gigabyte each, and as much again at each restart.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Constants are folded into stored plans, and nothing limited the catalog.
- **Fix.** The leader refuses a command that would take it past a sixteenth of the smallest worker's memory
  ([figures](../bindings.md#what-the-leader-checks)).
- **Also checked.** Defaults, wide tables, long lists, and a chain of 850 views. A block's commands weren't counted as its memory, and an `ALTER
  TABLE` of many columns sent all columns once for each.
- **Cost.** `54000` beyond that limit, or 256 MiB. Workers tell the leader their memory, which changes the protocol.
- **Tests.** `tests/capacity/test_catalog_size.py`.
