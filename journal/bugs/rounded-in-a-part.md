# A sink let a range or a composite round or cut its parts

- **Showed as.** The text `["2020-01-01 10:00",)` was committed to a `daterange` without its time, and `(1.25)` to a composite of a `numeric(4, 1)` as `(1.3)`.
- **Found by.** The test of [the fix for other types](rounded-by-a-type-of-another-kind.md).
- **Cause.** That fix looked beneath domains and arrays only.
- **Fix.** The receiver splits the text that was sent into fields and bounds, at any depth and in multiranges too, and compares each as it would a column of text.
- **Open.** An extension's type has no parts in the catalog, and no wider type to compare in. Three comparisons were tried, as queries on nine values of `seg`, `hstore`, `cube` and `isbn13`, and none was built in.
  That of the printed text with the sent one refused all nine, though seven had lost nothing. That of their digits refused five of the seven, such as an `hstore` whose keys change places. Reading the printed text again missed both losses.
- **Cost.** Such a sink is `down` while it has such a value. Each part that could be rounded or cut costs a comparison for each new row, and each number of fields a temporary table.
  The comparison itself fails on a few values that fit, which is a known issue, and a lesser one than the wrong values were.
- **Tests.** `test_a_type_with_parts_rounds_and_cuts_none_of_them`, and `test_an_extensions_type_rounds_and_cuts_nothing`, which is expected to fail.
