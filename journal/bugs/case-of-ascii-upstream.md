# The case of ASCII text was changed as in `C`, though upstream's collation differs there

- **Showed as.** With a Turkish default collation, `upper(doc ->> 'city')` was `IZMIR` here and `İZMİR` upstream. With any of ICU's, `initcap` of `o'neil` was `O'Neil` here and `O'neil` upstream.
- **Found by.** A tester of clients and connectors; the second while fixing the first.
- **Cause.** Only letters outside ASCII were taken to depend on the collation.
- **Fix.** A table's shape lists the ASCII characters for which the server's `lower`, `upper` and `initcap` differ from `C`'s. Those functions and `ILIKE` give `0A000` on meeting one, unless the text is known to be in `C`.
- **Also checked.** Regular expressions, which give ASCII letters the case that they have in `C`.
- **Cost.** Some text whose result was right is refused too, such as `initcap('1.a')` with ICU. The stored format and the protocol changed.
- **Tests.** `test_the_case_of_ascii_text_gives_postgresqls_answer_or_an_error`.
