# A date without a year was stored as an error's text

- **Showed as.** `out of range: [0, 2, 3]` in `text` and `jsonb`.
- **Found by.** A tester of the connectors, a model.
- **Cause.** That text was meant to be refused by a column of dates, and other columns took it.
- **Fix.** Such a value stays an object of its fields. In Avro, a time out of range becomes an object with its `ticks`.
- **Cost.** None.
- **Tests.** `test_a_date_without_a_year_keeps_its_fields_and_is_no_date`.
