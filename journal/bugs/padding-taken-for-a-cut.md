# A followed char(n) kept a sink down though its receiver had the same type

- **Showed as.** `column "c" would store 'ab  ' as 'ab'`, for a `char(4)` that was followed and sent to a `char(4)`. No wider `char` helped.
- **Found by.** A tester of clients and connectors.
- **Cause.** The check for values that the receiver would cut compared both as `text`, and the cast to that drops the receiver's padding.
- **Fix.** They are compared as `char(n)`.
- **Also checked.** A wider `char`, `text` and `name`. Trailing spaces of a `text` here still don't fit a `char`.
- **Cost.** None.
- **Tests.** `test_a_followed_char_fits_a_char_whatever_its_padding`.
