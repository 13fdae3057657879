# Geometry, letters and floats at their edges

- **Found by.** A tester, a model. `corr` was an earlier tester's note.

| showed as | cause | fix |
| --- | --- | --- |
| A point whose x is NaN lay in every polygon that spans its y | NaN was given the side 0, which means "on the edge" | Each comparison asks what PostgreSQL's asks, and differences that overflow fail |
| `ll_to_earth` of NaN or infinity gave NaN | The checks of the domain `earth`, and of `cos`, were left out | `23514` and `22003` |
| `'ǅ' ~* 'ǅ'` was true | A character matched itself and both its cases. In PostgreSQL it matches just its cases, and a titlecase letter is neither | So it does, outside ranges |
| `pg_input_is_valid('0x10', 'float8')` was false, and `try_cast` NULL | The cast refused hexadecimal floats and `nan(1)` | It reads them, correctly rounded |
| `corr` overflowed near 1e75 | The product of two spreads overflowed | That had been mended, with no test. It takes their roots apart beyond 1e150 |

- **Also checked.** `<->` and `<@>` agreed with PostgreSQL on all pairs of nine such floats.
- **Cost.** An upgrade builds the views again that test polygons, call `ll_to_earth`, cast text to floats, or have a regular expression that is computed or may name a letter outside ASCII.
- **Tests.** `test_geometry_at_the_edges_of_floats`, `test_a_titlecase_letter_is_neither_of_its_cases`, `test_floats_may_be_hexadecimal`, `test_corr_of_large_numbers`.
