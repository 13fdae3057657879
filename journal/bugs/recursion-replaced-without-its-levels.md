# A recursive view's subscribers were ended by its replacement, or by a jump in its depth

- **Showed as.** `CREATE OR REPLACE` of a view 40 levels deep returned, its subscribers got `55S02`, and reads waited while it was built twice more.
- **Found by.** A model that tested the feature.
- **Cause.** The replacement took its place with 16 levels. Subscribers didn't wait for levels, as reads do.
- **Fix.** A replacement starts with the levels of its view. A subscriber is silent while the view lacks levels, as while it trails.
- **Left open.** A replacement that is deeper than its view ever was takes its place first, and gets its levels then. Reads wait meanwhile.
- **Cost.** Only dropping a view gives its levels back.
- **Tests.** `test_a_subscriber_goes_on_through_a_jump_in_depth_and_a_replacement`, `test_a_replacement_starts_with_the_levels_of_its_view`.
