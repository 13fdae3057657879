# A large transaction or a second copy needed room in a worker's folder

- **Showed as.** With that folder full, the database's tables were `down`, or the table unreadable, until someone made room.
- **Found by.** The developers, before `ea64f08`.
- **Cause.** Both wait in a file there, and had no other place.
- **Fix.** What can't be written there goes to the store, as objects that no commit names (`postgres/scratch.rs`). They are deleted after
  use, or as garbage in the next generation.
- **Also checked.** A folder that is missing. A damaged file fails its checksum, and the work starts over. Kafka tables and sinks write no
  files.
- **Cost.** None while the folder has room.
- **Tests.** `test_a_large_transaction_and_a_second_copy_need_no_room_in_a_workers_folder`.
