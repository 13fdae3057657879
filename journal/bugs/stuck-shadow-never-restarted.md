# A view didn't return after its hot key was deleted, if its shadow was stuck on that key

- **Showed as.** A self-join trailed for a key of 150,000 rows. Those were updated twice and then deleted. With two rows left, it went on trailing; with 400,000 rows it failed after ten minutes.
- **Found by.** A tester of stalls, a model.
- **Cause.** The updates started a shadow, for which the view stopped catching up. A shadow was started again only after it had failed.
- **Fix.** A shadow that is 10 s behind starts again by the same rule as its view: once more changes wait for it than its inputs have rows.
- **Cost.** It loses its progress. The view's own ten minutes go on.
- **Test.** `so_does_its_shadow`.
