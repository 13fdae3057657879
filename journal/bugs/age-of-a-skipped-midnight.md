# `age(date)` was an hour off where the zone skipped midnight

- **Showed as.** In `America/Santiago`, for 2026-09-06.
- **Found by.** A tester of the core, a model.
- **Cause.** Both dates were taken as `timestamp`, where PostgreSQL takes `timestamptz`.
- **Fix.** The call is resolved like `age(current_date, x)`. An upgrade plans such views again.
- **Cost.** None.
- **Tests.** `test_the_age_of_a_date_goes_by_a_midnight_that_its_zone_has`.
