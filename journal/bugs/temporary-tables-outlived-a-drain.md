# Temporary tables outlived a drain, and others saw their names

- **Showed as.** They stayed after a drain or a restore, until some session created one. `seamline.storage` listed them and staging tables to every user.
- **Found by.** Testers of the promises, all models.
- **Cause.** The process ended before its sessions did, and only a new temporary table started a sweep.
- **Fix.** A worker drops its sessions' as it leaves. It sweeps as it starts, and later with a grace of ten minutes, so that a pause costs no session its tables. Only an admin sees the names.
- **Also checked.** A restored backup.
- **Cost.** A drain may take 3 s longer while commits have stopped.
- **Tests.** `test_leftovers.py`, `test_only_an_admin_sees_the_sizes_of_others_private_tables`.
