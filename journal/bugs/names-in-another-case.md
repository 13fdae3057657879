# A column got the values, or the NULLs, of its namesake in another case

- **Showed as.** Messages had `t` and `T`, and the table had `t`. After `ADD COLUMN "T"`, older rows read NULL. `COPY t (id, "T")` filled that column from a JSON member or a folder named `t`. And after `RESET (ignored_columns)`, older rows' NULLs were readable.
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** A field that goes to a column in any case is never noted as unread. The rule that another column's exact name is not a match was written only for Parquet.
- **Fix.** An added column is withheld if another column, present or dropped, has its name in another case; the upgrade withholds those that exist. So is one that is no longer ignored, if a row has been written meanwhile. The first fix withheld it regardless, which an older test caught. Parquet, JSON, folders and headers all follow the one rule for names.
- **Cost.** Such a column is withheld even if no message had its field. `REFRESH TABLE` or `partial_columns` ends that.
- **Left as it is.** The fix's tester, a model, noted that `t` keeps what it has read of a field `T` after `ADD COLUMN "T"`. Those were its right values when they were read, and withholding them would let `ADD COLUMN` make existing views unreadable. `"T"` is withheld, and its remedy, `REFRESH TABLE`, reads both anew.
- **Tests.** `tests/connectors/test_withheld_columns.py`, `tests/loading/test_namesakes.py`.
