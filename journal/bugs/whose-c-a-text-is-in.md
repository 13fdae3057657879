# Text in `C` was taken for text that can be sorted, and the other way round

- **Showed as.** With ICU, `initcap(w COLLATE "C")` got `0A000` behind `GROUP BY`, an aggregate, a window or a subquery, and anywhere in `WIN1252`. There `k COLLATE "C" < 'é'::name` lacked `€`.
- **Found by.** A tester of the fixes for case and encodings.
- **Cause.** One mark stood both for the case of `C` and for the order of UTF-8. The guard of case also didn't see the columns that its own query computes.
- **Fix.** The binder tells upstream's `C` from its own, and both checks learn those columns.
- **Cost.** A `name` that a statement makes can't be sorted if it reads a table whose encoding has another order. With `LC_COLLATE` of `C` and a Turkish `LC_CTYPE`, `COLLATE "C"` still doesn't lift the guard.
- **Tests.** `test_collate_c_gives_ascii_text_the_case_of_c_wherever_it_stands`, `test_a_name_does_not_sort_text_by_the_bytes_of_another_encoding`.
