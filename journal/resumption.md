# Streams and loads that outlast a generation

## Streams

**Problem.** Every join, drain or loss ended every stream with `UNAVAILABLE`. A rolling restart of 120 workers had each producer reconnect 240 times. [The first design](rebalancing.md) refused to reopen streams unseen, as an older one might then fence a newer.

**Chosen.** The accepting worker keeps each batch until its acknowledgement, and resends it to the next home (`node/worker/resumption.rs`). A stream gets a *rank* as it takes over: its generation and a counter. It sends the rank as it opens, ahead of its batches and without waiting,
into one more row beside the producer's digests. A home resumes no stream whose rank is below the highest that it knows.

| not chosen | why |
| --- | --- |
| Order resumed streams by their first arrival alone | A newer stream that has closed is forgotten with its home. An idle older one would then write after it. |
| Commit the rank with the stream's first batch | This was the first design. A newer stream that sent nothing then fenced the older only until the next join or loss, however much later. Under random faults, 81 of 169 replaced streams wrote again; now none of 81 did. |
| Commit the rank before an opening returns | Each producer that reconnects after a loss would wait for one more commit before it could resend. A Flight client can't see an opening anyway, only acknowledgements and the stream's end, and those do wait for the rank. |
| Answer a refused resumption with `ABORTED` | Arrivals are estimates, so only the producer knows which stream is its newest. It gets `UNAVAILABLE`, as it did before. |
| Hold producers back when the kept batches fill their share of memory | That would bound throughput by a sixteenth of memory for each commit. Such a stream ends with its generation instead. |

**The price.** A takeover is a write, so a failure before its commit undoes it, until the stream has been resumed and has sent its rank again. To its producer that looks as if the stream had
arrived later. The simulation checks that an opening fences for its generation, and an acknowledged takeover for good.

The relay also refuses all batches behind a refused one by itself. It had left that to the home, so a change of homes between two answers could have let one through.

With 14 workers as processes, six streams saw no error through eleven generations: joins, a drain, the loss of one worker and of two, and of the leader.

## Loads from files

**Problem.** A new generation dropped all staging tables, as nobody knew which writes it had committed. A load started over, and failed after five attempts.

**Chosen.** The load's staging table stays for as long as its session's worker is connected to the leader. Each task commits the number of its rows with them, as an offset, and may write only in the generation that it was given for.
The session waits for the next generation, reads the offsets, and deals the unfinished tasks out again. A task decodes the rows that it skips, which is a third of a thread's share at most.

| not chosen | why |
| --- | --- |
| Write a task again, as puts are idempotent | Not without a key, nor with a random default in it. |
| A transaction for each write, which fails if its number is taken | It needs no generation, but each costs the epoch a vote. |
| A producer's stream for each task | Every row would go by way of the producer's home. |

**Left out.** A new leader doesn't know who is loading, so the load starts over. Files that are read in order go on through joins and drains, in which no write is in doubt, but start over if a loss leaves one in doubt.
