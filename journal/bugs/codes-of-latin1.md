# `ascii` and `chr` were refused beside a database in `LATIN1`

- **Showed as.** `0A000` outside ASCII.
- **Found by.** A tester of the connectors, a model.
- **Cause.** All encodings but `UTF8` were taken to have other codes.
- **Fix.** `LATIN1` is known by having other bytes in UTF-8's order, so nothing new is stored. The option `collation = 'C'` hides that, and keeps the error.
- **Cost.** `chr` of over 255 gives a character where PostgreSQL gives an error.
- **Tests.** `test_text_is_measured_and_hashed_as_in_its_own_encoding_or_not_at_all`, `test_the_option_for_c_does_not_give_an_encoding_the_codes_of_latin1`.
