# A followed inet had its mask when cast to name

- **Showed as.** `ip::name` gave `1.2.3.4/32`, and upstream `1.2.3.4`.
- **Found by.** A tester of clients and connectors.
- **Cause.** Every cast to a type of text went through PostgreSQL's cast to `text`. It has none to `name`, and prints the value for that.
- **Fix.** So does Seamline.
- **Also checked.** `varchar`, which has the mask; `char(n)` to `name`, which loses its padding.
- **Cost.** None.
- **Tests.** `test_types_that_seamline_lacks_give_postgresqls_answer_or_an_error`.
