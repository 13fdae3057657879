# Another `start_at` doubled the rows of an attached table without a key

- **Showed as.** Each message was there twice, even if the option only named its default.
- **Found by.** A tester of the promises, a model.
- **Cause.** The options' texts were compared, and any difference made the offsets void while the rows stayed.
- **Fix.** Such a table keeps its earlier starts, and each offset how far it came from each. Those messages are passed over (`kafka/progress.rs`).
  Refusing an earlier start was not built, as it is the only way to mend one that was too late.
- **Also checked.** Starts by time with timestamps out of order, a crash during the change, and a topic that was made anew.
- **Cost.** None.
- **Tests.** `test_another_start_takes_each_message_once`.
