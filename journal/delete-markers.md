# Listings in a versioned bucket

A versioned bucket keeps a delete marker for each deleted key, and a listing has to pass those. The mirror of the log deletes a key
for each commit, so `commits/` gains 86,400 markers a day, all before its live keys. Takeovers and admissions listed it from its start.
With a day's markers, writes resumed after 40 s on MinIO. On a mock with eight days', they never did: empty pages counted as silence,
so the listing was hedged after 300 ms and failed at 20 s.

## Each listing, and what it does now

| who | folder | now |
| --- | --- | --- |
| a takeover, an admission, a lease, the pulse | `commits/` | Begins at the log's latest number. |
| the same with a lost log; `rebuild-log`; a backup | `commits/` | Begins at the *trim point*, a small file that each trim writes. |
| a trim | `commits/`, `takeovers/` | The same. Without a trim point it steps back from the latest entry, doubling, until it finds a gap. |
| `up` and `init` | `spares/` | Looks at `cluster/` first, where nothing is deleted. |
| a backup; `rebuild-log` | `spares/`, `objects/` | One `HEAD` for each object of the commit. |
| the collector | `objects/`, `spares/` | Still whole, as names are hashed. It passes a page of markers a second, and nothing waits for it. |
| a leader that can't commit for 20 s | the same | Takes the collector's listing. |
| a new leader, once | `proofs/` | Still whole: a marker for each node and term. |

## Options

- **Names that sort newest first.** No listing would meet a marker before the live keys. But a listing doesn't know where those end, and an
  earlier release couldn't see that a later one has taken over.
- **The log's number alone.** It is right only while the log is. With a lost log, the error and `rebuild-log` would each wait for 2,600 pages.
- **The trim point alone.** It adds a round trip to each takeover, and a file that must be right.
- **Both, raced** (chosen). A listing from any number shows the highest copy unless it is empty, and an empty one from the trim point is
  not believed. So a wrong trim point costs time, and hides no fork or lost log.
- **No hedges for any listing.** A takeover would then wait 20 s for a dead connection. So a page from a known key is hedged like any
  small request, and only listings of whole folders aren't. Those wait up to five minutes for a page, while probes are answered.

## What it costs

- A copy that arrives after its number has been trimmed, from a leader that slept, stays. That is one small file.
- `rebuild-log` chose its generation above that of every object. In S3 it now skips a million generations instead. That differs only if the store has
  lost its newest copies too, and among them a million entries or an earlier rebuild's.
- The collector deleted `spares/<name>` for every object, which leaves a marker on AWS even if there was no such key. It now makes a `HEAD` first, unless
  the last listing has shown that there is none. Having workers report their vital objects would save that request, but the collector skips commits.
- A new cluster in the emptied prefix of an old one has markers *after* its live keys, and passes them.

The tests are in `test_s3.py`, and count pages.
