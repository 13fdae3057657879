# A sink waited an hour for a lost answer, and said `running`

- **Showed as.** Behind a proxy that hung, nothing more arrived, though new connections worked.
- **Found by.** The audit of `ea64f08`.
- **Cause.** One timeout had to allow for the largest transaction.
- **Fix.** While a statement is unanswered, a second connection asks every 5 s whether the receiver is at work on it. If not, the sink
  reconnects. After 20 s it is shown as `down` in any case, and goes on waiting.
- **Also checked.** A statement that waits for a lock, which was `running` too. A receiver with no connection to spare is waited for.
- **Cost.** A large copy shows as `down` while one of its statements has taken more than 20 s.
- **Tests.** `test_a_sink_whose_commit_is_never_answered_resumes_or_says_that_it_is_down`, `test_a_sink_that_waits_for_a_lock_says_so`.
