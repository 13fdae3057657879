# A pause cost a session its temporary tables

- **Showed as.** `55000`, if another worker had started meanwhile.
- **Found by.** A tester of transactions, a model.
- **Cause.** A session that was missing for 20 s counted as ended.
- **Fix.** A temporary table records its worker's name. Only a worker of that name drops it at once, and the short grace is gone.
- **Cost.** If no worker of that name starts, as after some restores, the rows stay for up to 20 minutes. A pause of over ten minutes can still lose them.
- **Tests.** `test_leftovers.py`.
