# A small message of huge numbers held up its table for minutes

- **Showed as.** An array of 40,000 times `1e100000` took minutes to be rejected as too large.
- **Found by.** The audit of `ea64f08`.
- **Cause.** All elements were expanded before the array's size was checked.
- **Fix.** An array of `numeric` is checked as it grows, wherever it is parsed. A Kafka batch counts a number for the digits that it stands
  for.
- **Also checked.** Many messages with one such number each could together pass a column's limit, which would have rejected sound ones.
- **Cost.** None.
- **Tests.** `test_a_message_that_cannot_be_held_holds_nothing_up`, `a_number_counts_for_the_digits_that_it_stands_for`.
