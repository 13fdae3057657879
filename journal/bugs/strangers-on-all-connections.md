# Strangers on all of a port's connections took a worker past its memory

- **Showed as.** A worker of 256 MiB took 423 MiB for 4,900 SQL connections that had each sent one byte. With long lists of parameters, or 250 Flight
  calls of 13 bytes on each connection, it passed 512 MiB.
- **Found by.** Not recorded.
- **Cause.** What one client could take before its login was bounded, and the sum wasn't. And one read of a Flight socket could hold hundreds of calls.
- **Fix.** Each port has places for clients that are logging in, in proportion to `--memory` (`gateway/lobby`). Without one, only a connection's first byte
  is read. A SQL session's state and buffer are allocated only after the login, and Flight reads 128 bytes at a time until a call has passed.
- **Also checked.** HTTP and TLS handshakes go through the same places. So do the SQL connections that a worker takes without a password while the log is down.
- **Cost.** While all of a port's places are taken (512 with 256 MiB), a new client waits its turn, and one that takes over 3 s to log in is cut off.
  Behind 4,900 strangers, a user of such a worker waits 27 s, and so does a request to cancel, or a probe on the HTTP port.
- **Tests.** `test_strangers_on_all_of_a_ports_connections_fill_no_memory_and_keep_nobody_out`, `test_strangers_that_are_connected_while_the_log_is_down_fill_no_memory`.
