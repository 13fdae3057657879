# A cluster whose commits were always slow refused no new view

- **Showed as.** New views waited for ten minutes and more where every epoch took seconds, and on starved cores.
- **Found by.** [A day on one machine](../day-on-one-machine.md).
- **Cause.** Each long gap between commits counted as an outage. A view's clock stood still in it, and then gave it two hours for the outage's backlog.
- **Fix.** Only a gap that is unusual is an outage: the clock runs for as long as the last two commits took, and only a gap of twice the next one has a backlog (`control/load`, `leader/generation.rs`).
- **Cost.** Outages with no quick commit between them count as a slow cluster. A new leader still starts all clocks again.
- **Tests.** `commits_that_are_always_far_apart_are_no_outage_and_put_no_verdict_off`.
