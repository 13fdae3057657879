# A block was told of a recovery that had not happened

- **Showed as.** `57P03`, "the cluster had to recover during the load", while no node had failed.
- **Found by.** `tests/transactions/test_crossings.py`, in one run of three.
- **Cause.** Another session had found the block's staging view in `pg_class`, and dropped it by that name. The block knows only two ways to lose one: a recovery, and the drop of its upstream.
- **Fix.** Such a `DROP` gets `55006` (`control/catalog/commands`).
- **Also checked.** By the code, a staging table can't be found by name, and no view can be created on either kind.
- **Cost.** To be rid of a staging view, end its transaction or drop its upstream.
- **Tests.** `tests/views/test_staged_views.py`.
