# Keys, widths and casts went by UTF-8 in a database of another encoding

- **Showed as.** In `LATIN1`, `{"größe": 1, "weight": 2}` had its keys the other way round in `doc::text` and `jsonb_each`. Casts to `name`, `"char"` and `bytea` went by other bytes than upstream's.
  In `SQL_ASCII`, `format('%3s', 'é')` and a `char(4)` had a space too many.
- **Found by.** A tester of connectors, and a reading of the code.
- **Cause.** [The guards](bytes-of-another-encoding.md) covered only functions of text. `jsonb` sorts its keys by their length in the server's encoding.
- **Fix.** Whatever makes text or `json` of a `jsonb`, or lists its keys, gives `0A000` if two keys could have another order in some encoding. So do those casts and `format` where bytes may matter.
  A `char(n)` of `SQL_ASCII` has a type of its own, which is padded by bytes.
- **Left open at first.** A `jsonb` that goes to a client whole, or is sorted, isn't guarded: that would refuse `SELECT *` of such a table. To have upstream's order, each value would have to carry its encoding. Neither has been tried.
- **Cost.** Some results that were right are refused too, such as a sum over `jsonb_each` of such an object, as a character outside ASCII is taken to have from one to four bytes. A view that does this fails on such a row.
  The guard prints the value once more. A `char(n)` of `SQL_ASCII` is compared with one of another encoding only as `::text`. Links' stored form changed.
- **Later.** The guard now covers results, subscriptions, comparisons and sorting too. It refuses only the values in doubt, and a column that is listed as `text` avoids it.
- **Tests.** `test_the_keys_of_jsonb_come_in_upstreams_order_or_not_at_all`, `test_a_cast_goes_by_upstreams_bytes_or_fails`, `test_a_char_of_sql_ascii_is_padded_by_its_bytes`,
  `test_text_is_measured_and_hashed_as_in_its_own_encoding_or_not_at_all`, and `test_a_whole_jsonb_is_shown_and_sorted_in_upstreams_order_or_not_at_all`.
