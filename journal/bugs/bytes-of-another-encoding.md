# Text of another encoding was hashed and measured as UTF-8

- **Showed as.** For `müller` in `LATIN1`, `md5` differed from upstream's, and `octet_length` was 7 and not 6. In `SQL_ASCII`, `length` was 6 and not 7, and `LIKE 'm_ller'` was true.
- **Found by.** Two testers of connectors.
- **Cause.** Text is held in UTF-8, and queries knew nothing of upstream's encoding but its order.
- **Fix.** Functions of bytes give `0A000` for characters outside ASCII unless the encoding is `UTF8`. In `SQL_ASCII`, so do those that count characters. A table stops if its database's encoding comes to need such guards.
- **Left open.** The order of `jsonb`'s keys and a few rarer results have [their own entry](keys-and-casts-in-another-encoding.md).
- **Cost.** Some results that were right are refused too, such as `ascii('é')` in `LATIN1`, and `md5` in `SQL_ASCII`. A view that uses these functions fails on such text. The stored format and the protocol changed.
- **Tests.** `test_text_is_measured_and_hashed_as_in_its_own_encoding_or_not_at_all`.
