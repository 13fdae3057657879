# Other rows under an old Flight offset passed for a repeat, and a true repeat was refused

- **Showed as.** 5 seconds as a `time32`, resent as 5 milliseconds, were acknowledged and dropped. Resent as 5,000 milliseconds or as text, they were refused.
- **Found by.** An earlier test showed it, and was deleted when the documents made it a requirement. A reviewer, a model, listed it again.
- **Cause.** The digest covered a value's bytes as they were sent, and only the column's type says which forms are equal.
- **Fix.** A time, a UUID, an interval or a decimal is digested as its column's type reads it. The catalog now remembers which column had a dropped name, so that a repeat still matches after `DROP COLUMN`. A batch also carries its digest as sent, which is what earlier releases have stored.
- **Then.** The fix's tester, a model, found that the very same batch was refused once its column had been dropped and added with another type. Now half of the digest goes by the types, and half by the form with its units. Either half may match, so other rows pass once in two billion times.
- **Also checked.** Converting every form to text needs no type, but costs a formatting for each decimal. Guessing a dropped column's type from its text would have refused some true repeats.
- **Cost.** A batch with such columns is hashed twice. For an offset that an earlier release has applied, the unit of a `time32` still can't be told: nothing stored has it.
- **Tests.** `test_a_repeat_may_have_any_form_that_its_columns_take`, `test_the_same_batch_is_a_repeat_whatever_type_its_column_has_now`, `test_a_batch_from_before_the_digests_went_by_type_can_be_repeated`.
