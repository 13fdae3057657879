# The leader of a large cluster spun for ever, and no standby took over

- **Showed as.** On 120 machines the leader hung three times in the first eight minutes, each time until it was killed. Its thread was at 100%, and the workers' messages lay unread.
  On one machine, 56 workers never committed again after their network had been slow for 25 s.
- **Found by.** [The run of 0.33.0 on 120 workers](../day-on-120-at-0.33.md), which a model made.
- **Cause.** Three things together.
  - While a commit was overdue, each tick compared each slow link with all links: 500 ms for one slow receiver among 120 workers.
  - Once a deadline had passed, the leader's loop read no input. So after a tick of over 100 ms only ticks followed, and the commit stayed overdue.
  - Each tick told the standbys that the leader led.
- **Fix.**
  - A tick compares six slow links with a sample of 17 links for each worker, and keeps 64 readings of each (`control/leader/narrow_links`).
  - A tick comes after the inputs that were waiting when it fell due, and before any later one. The leader yields between steps (`node/coordinator/inputs`).
  - It tells the standbys that it leads only if it has had no input waiting at some moment since it last did.
- **Where else we looked.** At each kind of event, with a benchmark; [the entry on the leader's steps](../leader-steps.md) lists what that found.
- **Cost.** Above 17 workers, a narrow link is judged by a sample. Among hundreds of slow links, a narrow worker's may wait some ticks for their turn.
- **Tests.** `node/tests/cluster/busy_leader.rs`; the unit tests of `narrow_links` and `inputs`; and the benchmark's own test, `control/examples/leader_steps`. The planted mistakes `ticks_starve_the_inputs` and `swamped_leader_says_it_leads` bring back the last two causes.
