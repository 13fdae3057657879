# The console, and what a view costs

**One call.** The console could have had an API of its own. It asks in SQL instead, so whatever it shows is in a system view, with the
same roles, and there is nothing to keep in step. That took two more system views, `dependencies` and `indexes`. It cost one bug:
staleness was reckoned from `now()`, which in a query is the epoch's time, so a stalled cluster showed as healthy. The test in
Chromium caught that.

**Costs are asked for.** In each epoch's report they would be a message and work for the coordinator for every view, to serve a page
that is mostly closed. Each worker adds them up itself, and answers a call. The first draft took bytes from all manifests on the asking
worker, which grows with the cluster; now each worker reads its own, which it has in memory. `seamline.views` must answer while a
worker hangs, so it waits 200 ms at most, and only if those columns are read.

**900 views.** A box for each would be unreadable. A column of the graph has eleven at most, shared by views that read the same things.
With 908 views, eight of them backfilling, on three workers of a dev build and an overloaded machine:

| | |
| --- | --- |
| elements on the page | 1,061 |
| each second's overview | 116 KB, in 28 to 53 ms |
| the partitions of the six backfills that are shown | 258 KB, in 70 to 100 ms |
| drawing the graph and the costs | 6 ms |
