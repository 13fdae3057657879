# Two logs on one store

**Problem.** The log decides who leads. With two logs each has a leader, and both use the same names for different objects. That takes only a slip:
two new clusters on one prefix, or a log that is copied while its cluster sleeps.

| option | why not |
| --- | --- |
| record the log's address in the store | nodes may list different members of one etcd, and two sites may use one address |
| give the log an id | a copy has it too |
| a conditional `PUT` for each term | SeaweedFS can have two winners, and some stores lack it |
| list `commits/` before each commit | commits would stop while listings fail, and a listing costs twelve `HEAD`s |
| after a claim, delete the copy before it, as a rebuild does | a commit that has passed its look is then either a loser in this log or acknowledged in the other, and nothing tells which |
| **a takeover leaves a notice under its number and then lists; other entries look for that notice** | chosen: it adds no round trip to a commit |

Only the chosen one was built. A claim and its term's first generation both count as takeovers, as two claims of one number may each win their own log.

**What is left,** by reasoning. A leader that sees a notice only at its second look leaves a copy of a commit that it never appended. Its own site may append that from the mirror, as
it would after a crash. If the other log's first generation is announced between that and the next claim, a write that was in doubt is confirmed in the log that loses.
That takes two races of a round trip each, on top of the slip. The losing site may also serve reads until its lease lapses, for 10 s.
