# Every generation stopped all second homes

- **Found by.** A model that reviewed the code, looking for the cause of slow recoveries on 24 machines.
- **Showed as.** A second fault or a drain soon after the first met cold caches, also on workers that the first had not touched.
- **Cause.** Each generation told every worker its second home again. The worker then slept for 5 s, forgot that it had been warm, and fetched nothing while a busy cluster recovered or handed partitions over. It began again with the smallest runs, which merges replace.
  A drain moved after 10 s, warm or not.
- **Fix.** Following belongs to the process. Partitions that have been fetched whole go first in every round, and new ones begin with their largest runs. The leader holds no second home back.
  A drain's only deadline is its worker's, which waits for 13 of its 20 s.
- **Also checked.** Members that gain partitions in a handover also began with the smallest runs.
- **Cost.** After a failover, new second homes are fetched beside the first epochs, within the congestion window. A drain whose successors never get warm takes 3 s longer.
- **Tests.** `second_homes_go_on_fetching_through_a_new_generation` in `crates/node/tests/cluster/deadlines.rs`.
