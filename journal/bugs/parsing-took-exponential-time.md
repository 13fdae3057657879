# Some short texts took exponential time to parse

- **Showed as.** Forty nested `position(a, b)` kept a thread busy until a timeout or a cancel stopped it.
- **Found by.** The audit of `ea64f08`.
- **Cause.** `sqlparser` backtracks, and nothing bounded how often.
- **Fix.** The parser's checkpoints count against a budget of 1,024 for each token, whatever form is slow.
- **Also checked.** Stored definitions and the search for a syntax error's place are under the same budget. Some thirty ordinary forms, each nested 45 deep,
  stay within it, with a syntax error inside or without. A long text has a long budget: 200,000 tokens last 40 s on a debug build, unless they are stopped.
- **Cost.** `54001` for such texts.
- **Tests.** `test_hostile_clients.py`: `test_a_short_text_is_parsed_soon`, `test_the_parser_may_go_back_over_a_long_subquery_for_each_join_around_it`.
