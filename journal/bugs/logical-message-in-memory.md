# Another program's logical message was held in memory

- **Showed as.** One of 400 MB took a worker of 256 MiB to 408 MiB.
- **Found by.** A tester of the connectors, a model.
- **Cause.** The stream has such messages for the sake of markers, and each message was read whole.
- **Fix.** The connection discards them as they arrive (`postgres/connection.rs`). A marker is known by its transaction alone.
- **Also checked.** The tests of restored histories, which rest on markers.
- **Cost.** None.
- **Tests.** `test_another_programs_logical_message_takes_no_memory`.
