# Bands and as-of joins form all pairs in common spellings

- **Found by.** A tester, a model, on 0.33.0.
- **Shows as.** Over 120,000 rows, joins by overlapping ranges or by `abs(extract(...))`, and as-of joins by a float, get `53000`. Counts over a band of decimals, or of days in Europe/Oslo, don't end; one ran for 130 s. Respelt, each takes about a second.
- **Likely cause,** from reading. The planner's patterns are narrow. `sql/src/rel/band.rs` knows neither decimals nor an addition in a time zone, `differences.rs` takes only integers and intervals, and `as_of.rs` no floats. Ranges are bound to `OR`s that `range_join.rs` can't use.
- **Open.** No fix has been tried. A proposal: widen each pattern.
- **Tests.** `test_a_join_of_neighbours_is_not_refused`, `test_an_as_of_join_by_any_number_is_not_refused`, `test_a_count_over_a_wide_band_is_built`, expected to fail.
