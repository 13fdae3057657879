# The drill with sources failed once, and its log was lost

- **Showed as.** `test_drill[chaos]` failed with the seed 1918742046. Which promise it blamed is unknown.
- **Found by.** A run of `./test`.
- **Cause.** Not established. A seed fixes the faults, but not their timing, and no run has failed again. Two faults were found that could each fail such a run:
  [a wrong SQLSTATE](connection-cut-while-it-opened.md), and [a wrong check of subscribers](chaos-blamed-a-trailing-views-subscriber.md). The seed deals three times the fault under which the second was first seen.
- **Fix.** Both are fixed, and chaos now prints its violations last.
- **Runs.** `seamline chaos --faults 20 --untimed --sources`, on debug builds, two to four at a time, at load averages of 44 to 221 on 32 cores. All passed.

  | seed | before both fixes | after |
  | --- | --: | --: |
  | 1918742046 | 2 | 6 |
  | 5102 | 1 | 2 |
  | fresh | 14 | 50 |

  A failure in one run of 30 would escape the last 50 with a chance of 18%. Eleven of them had [surges that grow](from-dropped-after-a-word-of-trim.md).
- **A wrong guess.** That a short run had left a promise untested, which fails it too. In the first 30 or so, each promise had at least 8 observations.
- **Tests.** Those of the two fixes.
