# A join never ended, and kept pausing merges

- **Showed as.** One new owner that merges kept behind held up every join, and all merges stopped for 8 s of every 24.
- **Found by.** A review by a model, at `586a21a3`; shown by the leader's scenarios.
- **Cause.** All new owners had to be warm within one pause. Only a newcomer that had never been warm was passed over, and each generation restarted its timer.
- **Fix.** Each new owner's missed pauses are counted, across generations (`control/leader/handover`). After three, a newcomer is passed over, and a member takes its gain as it is.
  A lone newcomer gets a pause only once a minute.
- **Cost.** A member may take partitions of which its cache lacks the latest merges. A lone newcomer that has missed three pauses may join up to 44 s later.
- **Tests.** `a_member_that_stays_behind_holds_up_no_join_although_generations_keep_ending`, and two in `scenarios::membership`.
