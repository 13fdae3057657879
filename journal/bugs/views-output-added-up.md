# Many views, or many flows, took a worker past its memory in one epoch

- **Showed as.** One `INSERT` of 16 MB under 100 views, or one row under 3,200 flows, took a worker of 256 MiB past 512.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Each flow could yield four times its input, whatever the others did. All flows of a round started at once, each as a task of hundreds of kilobytes, since every wrapper of a future doubles it.
- **Fix.** Views have accounts in the ledger, and the largest trail when the node is full. Flows start in waves that fit, and their futures are boxed ([the design](../views-in-the-ledger.md)).
- **Also checked.** Output that is small until a later round unpacks it is reserved at its unpacked size, by its sender and by its owner. Merges and a joining view's last steps run a few at a time. Changes that no flow reads are no longer kept unpacked.
- **Cost.** Views trail where the worker would have passed its memory. Flows of different waves share no lookups. Each block that a flow allocates has 8 bytes more. Speed was not measured.
- **Tests.** `test_many_views_share_one_bound_on_an_epoch_s_output`, `test_views_whose_later_flows_unpack_their_output_give_way_and_a_small_view_does_not`, `test_one_row_that_reaches_thousands_of_flows_stays_within_memory`.
