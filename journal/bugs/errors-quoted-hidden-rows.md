# A view's reader saw hidden rows in errors

- **Showed as.** `SELECT * FROM mine WHERE secret::int > 0` failed with another tenant's `secret` in its message. `WITH (security_barrier)` was refused.
- **Found by.** A tester, a model.
- **Cause.** A plain view was inlined, and its reader's tests were pushed beneath the joins and filters by which it hides rows.
- **Fix.** [Every view is a security barrier](../security-barriers.md). An upgrade plans again the materialized views that may have such a test.
- **Tests.** `test_security_barriers.py`.
