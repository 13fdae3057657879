# `COLLATE "C"` sorted the text of another encoding otherwise than upstream

- **Showed as.** In `WIN1252`, `min(k COLLATE "C")` of `é` and `€` was `é` here and `€` upstream.
- **Found by.** A tester of clients and connectors.
- **Cause.** [An earlier fix](order-of-another-encoding.md) refused to sort such text, but `COLLATE "C"` still marked it as sortable.
- **Fix.** In a statement that reads such a database, `COLLATE "C"` still makes text of a column, but to put that in order gives `0A000`.
- **Cost.** That holds for ASCII too, whose order was right. The option `collation = 'C'` gives the order of UTF-8. The stored format and the protocol changed.
- **Tests.** `test_collate_c_does_not_sort_text_by_the_bytes_of_another_encoding`.
