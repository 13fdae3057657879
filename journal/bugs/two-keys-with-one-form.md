# Two keys upstream with one form in UTF-8 became one row

- **Showed as.** A table in `EUC_JP` had the keys `0xa2e2` and `0xadf0`, which are both `≒`. It had one row here.
- **Found by.** A tester of clients and connectors.
- **Cause.** The server converted the copy and the log to UTF-8, and its conversion is not one to one in `EUC_JP`, `EUC_TW` and `EUC_JIS_2004`.
- **Fix.** In those three, the copy and the log are read as they are stored, and converted by a table of the characters that survive a round trip, which the server fills.
  A value with any other is rejected, so reads fail until it is gone. So is one with a mark that, behind a letter, spells the form of another character.
- **Also checked.** Every character of `EUC_CN` and `EUC_KR` that has a form survives the round trip. A character with no form at all is now rejected too in the three, where it used to stop the table.
- **Cost.** A rejected character needn't have a twin in the table, nor be in a key. They are 23 symbols of `EUC_JP` and the long spellings of `EUC_TW`'s first plane, none of which a client in UTF-8 can write;
  and in `EUC_JIS_2004`, two accents and two tone letters on their own. Each copy and each stream in these encodings begins with a query of 0.1 to 0.3 s, which needs PL/pgSQL.
- **Tests.** `test_two_keys_with_one_form_in_utf8_do_not_become_one_row`.
