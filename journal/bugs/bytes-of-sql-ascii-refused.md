# Functions of bytes were refused beside a database in `SQL_ASCII`

- **Showed as.** `0A000` for `md5`, `octet_length` and casts to `bytea` outside ASCII.
- **Found by.** The developer of [those guards](bytes-of-another-encoding.md).
- **Cause.** Bytes and codes had one guard, though only the codes differ there.
- **Fix.** They have one each.
- **Cost.** None.
- **Tests.** `test_text_in_sql_ascii_has_the_same_bytes_here`.
