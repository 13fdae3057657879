# A number meant another date in a message's key than in its value

- **Showed as.** With `upsert-json` and a `date` key, 19723 was rejected, and 200101 was taken for 2020-01-01.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A bare key went to SQL's parser, past the rules for JSON values.
- **Fix.** A key that is a JSON number is read as values are.
- **Also checked.** Timestamps take the same way. Bare text such as `2024-01-02` is no number, and is read as before.
- **Cost.** None.
- **Tests.** `test_a_number_means_the_same_date_in_a_key_as_in_a_value`.
