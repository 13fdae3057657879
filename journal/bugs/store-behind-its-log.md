# `rebuild-log` took a copy for the original, and refused stores that it could have mended

- **Showed as.** Run on a copy that lacked the latest file in `commits/`, it stopped the original. A store that had lost two such files, or that of a claim, was refused for good.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** It mended a store by appending to the log, which fences every other store. So it had to be strict, and still wasn't strict enough.
- **Fix.** It only stores the log's latest entry again, which harms no other store. That takes a trace of the entry's term, its history, and its commit's objects, however many copies are lost. It refuses while that term's leader answers (`store/log/rebuild.rs`).
- **Cost.** None.
- **Tests.** In `test_lost_log.py`: `test_a_copy_of_a_store_does_not_take_over_the_log_of_a_running_cluster`, and the two of a store that has lost its copy.
