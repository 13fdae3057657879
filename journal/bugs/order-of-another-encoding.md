# Text of a followed database that isn't in UTF-8 was sorted otherwise than upstream

- **Showed as.** In `WIN1252` with the collation `C`, the `min` of `é` and `€` was `é` here and `€` upstream. In `EUC_JP` most kanji were in another order.
- **Found by.** A tester of clients and connectors.
- **Cause.** `C` sorts by the bytes of the server's encoding, and was taken for Seamline's order whatever that was.
- **Fix.** In any encoding but `UTF8`, `LATIN1` and `SQL_ASCII`, columns and the database's default count as having a collation with an order of its own. To sort them gives `0A000`.
- **Cost.** Such a database has the limits of one in `en_US`, unless a table has the option `collation = 'C'`, which asks for the order of UTF-8. [`COLLATE "C"` doesn't lift them](collate-c-in-another-encoding.md).
- **Tests.** `test_text_is_not_sorted_if_its_encoding_has_another_order`.
