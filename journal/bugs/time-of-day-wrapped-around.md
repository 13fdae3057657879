# A view on `localtime - column` was wrong for part of each day

- **Showed as.** `WHERE localtime - starts BETWEEN interval '0' AND interval '8 hours'` gave no rows before 08:00, and `VERIFY` passed it.
- **Found by.** A tester of views, a model.
- **Cause.** `clock - column < limit` becomes `clock - limit < column`, so that only one side moves. A `time` wraps around at midnight. `VERIFY` shared the rewrite.
- **Fix.** Both times become intervals first. `VERIFY` compares with the query as it is written. An upgrade binds the query of such a view again, and builds it and its readers anew (`core/catalog/migrate`, `sql/bind/statement/upgrade`). Its stored plan can't be mended in place, as `localtime - interval '8 hours' < starts` rightly has the same.
- **Also checked.** The rewrite holds for dates and for timestamps of any precision, which don't wrap.
- **Cost.** One rebuild of each view that reads the clock, has a `time`, and adds or subtracts an interval.
- **Tests.** `tests/views/test_time_of_day.py`.
