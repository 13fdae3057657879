# A value that had been deleted held a sink for ten minutes

- **Showed as.** A value was too long for the receiver's column, and mending the row didn't help.
- **Found by.** The audit of `ea64f08`.
- **Cause.** All changes since the receiver's epoch were read as the receiver's types, even those that cancelled.
- **Fix.** Changes are added up as text, and only what remains is given those types.
- **Also checked.** A character that the receiver's encoding lacks fails before that, and leads to a whole copy.
- **Cost.** The receiver writes each change to two temporary tables.
- **Tests.** `test_a_sink_resumes_once_a_value_that_does_not_fit_the_receiver_is_gone`.
