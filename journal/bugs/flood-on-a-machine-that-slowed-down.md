# A flood made all views late when its machine slowed down

- **Showed as.** In the test of a flood, an unrelated view was once over 5 s stale. With the worker slowed to 60% in mid-flood, it was in five runs of six.
- **Found by.** The suite, in CI.
- **Cause.** Two intakes of 1.5 s are filled by one measurement, which left room for 1.6 times that cost. A virtual machine's speed varies by as much. And when the quota then halved, the fewer rows were held against a time from
  before, so that all of it seemed fixed, and later intakes grew to over 3 s.
- **Fix.** An intake takes a second, and the sample that it is held against is kept up to date (`dataflow/host/quota.rs`). A bulk change is still one of over 1.5 s. [The design](../five-seconds.md#a-machine-whose-speed-varies) has the figures.
- **Cost.** In a flood, and near the capacity, fixed costs are paid half as often again.
- **Tests.** `two_intakes_of_a_flood_leave_time_for_an_upload_although_the_speed_of_the_machine_changes`, in that file; `test_a_flood_pushes_back_on_its_own_producers_and_makes_no_view_trail`, which is unchanged.
