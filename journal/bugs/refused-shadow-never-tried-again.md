# A view didn't return after its hot key was deleted, if a rebuild had been refused before

- **Showed as.** A self-join trailed for a key of 150,000 rows. Those were updated twice and then deleted. With two rows left, it went on trailing; with 400,000 rows it failed after ten minutes.
- **Found by.** A tester of stalls, a model.
- **Cause.** The updates started a shadow, which was refused for its billions of pairs. The next needed twice the backlog, and the deletion didn't bring that.
- **A wrong guess** was that the shadow was stuck on its own backlog. Starting such shadows again changed nothing, and was taken out.
- **Fix.** The backlog is measured against the inputs' rows, so deleting half of those is as good as doubling it. A figure that an earlier release stored is read in the new unit, which moves one retry.
- **Cost.** None known.
- **Tests.** `or_until_most_rows_of_its_inputs_are_gone`, `test_a_trailing_view_comes_back_although_a_rebuild_was_refused_before_those_rows_were_deleted`.
