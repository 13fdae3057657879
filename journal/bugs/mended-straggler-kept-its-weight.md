# A straggler that had recovered could keep its small share for ever

- **Showed as.** In a model of six workers whose commits take 2 s, nine tenths of it fixed, a mended worker got no weight back. Nor did one whose every seventh commit was slow.
- **Found by.** A model that read the rule, to see whether a mended worker always regains its share.
- **Cause.** Weight came back in proportion to spare time, in steps of a quarter or more. Under fixed costs a sound worker has an eighth to spare at most. One slow commit began the whole probation anew. And its links' time was added to its own, but not to the median's.
- **Fix.** Any time to spare earns one step, which can't take it over the limit. A slow commit takes back only its own time. Only the first step waits for a doubled probation. Links count by what they take beyond the others'.
- **Also checked.** At a steady speed, shares still settle; a worker that is slow every other minute still soon keeps its small share.
- **Cost.** From the least weight, the way back may take 14 handovers, 15 s apart.
- **Tests.** The two that begin `a_mended_straggler_gets_its_share_back`, in `crates/control/src/leader/placement/tests.rs`.
