# A sink let a range or a composite round or cut its parts

- **Showed as.** The text `["2020-01-01 10:00",)` was committed to a `daterange` without its time, and `(1.25)` to a composite of a `numeric(4, 1)` as `(1.3)`.
- **Found by.** The test of [the fix for other types](rounded-by-a-type-of-another-kind.md).
- **Cause.** That fix looked beneath domains and arrays only.
- **First fix.** The receiver split the text that was sent into fields and bounds, at any depth and in multiranges too, and compared each as it would a column of text.
- **What that missed.** `oid`, `point` and rare spellings of nanoseconds; and it failed on a few values that fit. An extension's type has no parts in the catalog, and no wider type to compare in. Three comparisons were tried, as queries on nine values of `seg`, `hstore`, `cube` and `isbn13`, and none was built in.
  That of the printed text with the sent one refused all nine, though seven had lost nothing. That of their digits refused five of the seven, such as an `hstore` whose keys change places. Reading the printed text again missed both losses.
- **Fix.** The first of the three after all, with a way out. A stored value must print as it was sent, but for a short list of built-in types whose losses can be told (`sink/conversion.rs`), or if `allow_conversion` lists its column.
  The comparison of parts is gone.
- **Cost.** A range, a composite or an interval that is sent as text in another spelling than PostgreSQL's needs that option.
- **Tests.** `test_a_type_with_parts_rounds_and_cuts_none_of_them`, `test_an_extensions_type_rounds_and_cuts_nothing`, `test_a_value_that_is_stored_in_another_spelling_arrives_once_its_conversion_is_allowed`.
