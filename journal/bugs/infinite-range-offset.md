# A `RANGE` frame with an infinite offset had the wrong rows

- **Showed as.** Wrong counts over `RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING`, if a row was infinite too. An offset of NaN was accepted.
- **Found by.** A tester of the core.
- **Cause.** A frame's end is the row's value plus or minus the offset. Opposite infinities add up to NaN, which sorts last.
- **Fix.** Such an end excludes no number, as in PostgreSQL. NaN as an offset gets `22013`.
- **Also checked.** `real` and `numeric`, both directions, and views as rows come and go.
- **Cost.** None.
- **Tests.** `test_a_range_with_an_infinite_offset_has_postgresqls_rows`.
