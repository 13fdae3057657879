# Showing what can't be read, and what has trailed

One bad row made a view and all views on it unreadable, while [every status called them healthy](bugs/unreadable-view-shown-healthy.md).
The options below were weighed by reading and arithmetic. Only the chosen ones were built, and none was timed at scale.

## Where the status comes from

| option | cost | |
| --- | --- | --- |
| Workers report errors to the leader with each epoch. | More work in each epoch, and lost at each recovery. | It is a second source, which can disagree with reads. |
| Start a read of each view. | For 900 views, 900 walks of the catalog and as many checks of each failing upstream. | |
| **Run a read's checks once for each suspect.** | Nothing for an epoch. One small page for each relation that the commit lists as perhaps having errors. | Chosen. |

Each commit already had those lists, for reads. So the status is right after any restart, and for a store of any format.
A check that the store doesn't answer within a second is left out, so that the rest of the status shows during an outage.

## Naming the row

A view stores `(sqlstate, message)` with the number of rows that fail so.

| option | |
| --- | --- |
| Store the failing arguments with each error. | Constant time for a read. But a million rows that divide by zero become a million errors instead of one. An error of format 30 would never cancel, so failing views would be built again. And the key is often not among the columns that a view scans. |
| Store them in a second row beside the old one. | The retraction of an old error leaves that row at -1 for ever, and the view on the list of suspects. |
| **Look for the row when a read fails.** | Chosen. Nothing stored changes, and any column can be shown. |

The search takes each operator of the view's query that can fail, from the bottom up, and asks for one row of its input on which the expression fails.
Above a scan, that is a filter that all workers run. Its cost is a scan in the worst case, so a failed read gives it 2 s, and a worker runs two at once.
`VERIFY` has no limit. It finds no row for an aggregate's own overflow, a window function's own error, or a join that has too many rows.

## Who sees values

The session used to strip values from errors that began with `table "`. Views' errors [passed as they were](bugs/view-error-quoted-upstream.md), and so did
everything that reached a sink's status or a log. Now an error's message has no value, and the full text is a separate field that is never serialized or
printed. A session swaps it in after checking rights, in a failed read and in system views. The right needed is `SELECT` on the stored relations that the view scans: a plain view in between may hide the very row.

## The history of staleness

| option | |
| --- | --- |
| A column in `seamline.commits`. | The leader keeps 256 commits: four minutes at one a second, and seconds under a stream of small writes. A failover loses them. |
| Samples in each worker's memory. | Workers disagree, and a restart loses them. |
| **Periods in the commit record.** | Chosen. While a view trails, staleness is the time since its last whole result, so two times describe a whole peak. |

The record has at most 64 periods, of the last hour, and none in a cluster where nothing has trailed. Beyond 64, the period that is shortest for its age goes.
Peaks that come from stalled commits or held-back writers are still drawn only from the leader's 256 commits.
