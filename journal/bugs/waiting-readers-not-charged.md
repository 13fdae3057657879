# Readers that waited for the disk were not charged for the blocks that they held

- **Showed as.** The fuzzer of sizes: a crowd of reads over rows of 4 MiB took a worker of 256 MiB to 310. A profile of the heap showed 120 MiB of blocks in no account.
- **Found by.** A fuzzer.
- **Cause.** A read that has to wait its turn goes on in a task of its own, which was the node's. So the ledger saw small clients just when there were many.
- **Fix.** That task works for its reader's account (`store/storage/store.rs`).
- **Also checked.** A fetch from the bucket is shared by all who want its segment, and stays the node's.
- **Cost.** In such a crowd, more reads get `53200`.
- **Tests.** `test_size_fuzz.py`, seed 4, which without this stays just within the tolerance.
