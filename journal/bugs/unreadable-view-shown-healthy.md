# A view that failed on a row was shown as healthy

- **Showed as.** After `INSERT INTO t VALUES (2, 100, 0)`, every read of a view with `price / miles` gave `22012`, without the view's name or the row. `seamline.views` had no error, there was no metric, and the console was green. A blocked Kafka table was a green `running` among the connectors.
- **Found by.** A model that used the system as a data team would.
- **Cause.** The status probed only tables with a source, and passed their errors on to views by rules of its own. So it also missed dropped columns, renamed labels and plain views.
- **Fix.** The status [runs the checks of a read](../unreadable-status.md).
- **Tests.** `tests/views/test_unreadable.py`.
