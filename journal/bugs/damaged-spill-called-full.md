# A damaged spill file was reported as a full disk

- **Showed as.** One bit flipped in a file that a read had spilled to. The read got `53200`, "no more room".
- **Found by.** A tester of 0.33.0, a model.
- **Cause.** Every error without a kind of its own was printed so.
- **Fix.** Damage has its own kind, and gives `57P03` with the true reason.
- **Also checked.** The read isn't run again by itself, as it may have sent rows.
- **Cost.** None.
- **Tests.** `a_spilled_file_comes_back_whole_or_fails`.
