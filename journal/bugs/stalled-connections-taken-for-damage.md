# Sound objects were called unreadable while new connections to the bucket stalled

- **Showed as.** `58030` for a subscriber, and runs left out of compactions, on a healthy worker whose new connections a starved proxy held up (`seamline chaos`, seed 2098610647).
- **Found by.** Chaos.
- **Cause.** The test for a hang asked for the object on new connections, and for the other file on a pooled one. So the work wasn't equal.
- **Fix.** Each round also reads the other file on a new connection.
- **Also checked.** The test for a refusal needs an answer from the store, which a stalled connection doesn't give.
- **Cost.** One more small request in each round, while a read is overdue.
- **Tests.** `test_a_path_on_which_new_connections_stall_is_not_taken_for_damage`.
