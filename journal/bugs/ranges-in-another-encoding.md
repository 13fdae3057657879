# A regular expression's range went by Unicode, whatever upstream's encoding

- **Showed as.** In `KOI8R`, `k COLLATE "C" ~ '^[а-я]+$'` found `привет`, which upstream doesn't.
- **Found by.** A tester of the fixes for case and encodings.
- **Cause.** PostgreSQL's ranges and numeric escapes go by the codes of the database's encoding. Only classes and case were guarded.
- **Fix.** If that encoding has another order, a pattern that may go by codes outside ASCII takes only ASCII text.
- **Cost.** That includes any pattern that isn't a literal.
- **Tests.** `test_a_range_of_characters_does_not_go_by_the_codes_of_unicode_in_another_encoding`.
