# A string that had waited for a namesake view was not run again

- **Showed as.** Five clients ran one `IF NOT EXISTS` script at once, and 19 of 325 runs got `40001`.
- **Found by.** A tester of transactions, a model.
- **Cause.** The wait's notices had the earlier answers sent, and a transaction whose client has been told anything can't be repeated.
- **Fix.** Within a transaction that holds anything, the wait is silent.
- **Cost.** No progress is shown there.
- **Test.** `test_a_string_is_run_again_although_it_has_waited_for_a_namesake`.
