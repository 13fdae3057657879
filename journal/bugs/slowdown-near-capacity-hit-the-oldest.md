# A slowdown near capacity made the oldest views late

- **Showed as.** At a load of 75%, half speed left the oldest view 12 s stale in one of four starts on the virtual clock. A real worker reached 5.5 s.
- **Found by.** `tests/capacity/test_overload.py`, and the same on the virtual clock.
- **Cause.** From a load of 72% on, data epochs come 2 s apart, but the youngest views were on trial only above 80%. So the first slow epoch had no deadline, and took 3 s.
  If that was processor time, it also passed for a bulk change, and the table was held to a quarter of its quota.
- **Fix.** The youngest views are on trial whenever an epoch of twice the last one's length would break the promise (`control/load`).
- **Cost.** At such a load, any one epoch of over 2.5 s makes the youngest views trail for a few seconds, be it for a large statement or another young view's cost.
- **Tests.** `a_slowdown_near_capacity_stops_the_youngest_views_in_its_first_epoch`.
