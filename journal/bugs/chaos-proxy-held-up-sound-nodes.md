# The proxy of `seamline chaos` held up nodes that were not cut off

- **Found by.** A tester, a model, who watched the tool's sockets from outside. It had been a known issue [of unknown cause](../check-of-format-33.md#commits-that-stop-during-a-cut).
- **Showed as.** Stops of 11 to 53 s, in which sound nodes couldn't dial each other or the bucket.
- **Cause.** The proxy finds a connection's dialler by a search of `/proc`, one search at a time. It took "not found" for "not searched yet", so each dial that had been given up cost a search of its own. During a cut those come by the dozen each second, and live dials timed out in the queue and added to it. It also cut a connection without an owner.
- **Fix.** A search settles all connections that were open when it began, so none waits for more than two. One without an owner passes.
- **Not done.** A listener for each dialler would need no search, but a node advertises one address to all its peers.
- **Since.** Seed 47141 with `--only Isolate,Partial`, a bucket and sources, on a debug build and a crowded machine: 4 violations where there were 17, and none at the fault that had stopped commits for 53 s. All four are one fault, in which the bucket refused one worker's uploads. The leader left that worker out after 8 s, commits resumed after 9.3 s, and producers waited for up to 13.5 s.
  A second run, with over 120 runnable threads on 32 cores, had 7: the same fault again (10.6 s to a commit, 13.1 s for producers), and up to 11.1 s for producers when one worker's connections died silently. Those remain a known issue.
- **Tests.** `one_search_settles_all_the_dials_that_were_given_up_before_it`, `a_cut_spares_a_dialler_that_is_no_node`, and the long drill `test_sound_workers_can_dial_each_other_while_many_dials_are_given_up`.
