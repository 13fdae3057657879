# A sound worker was left out beside a link that had been idle since all slowed down

- **Showed as.** All links turned narrow at once, and one worker was blamed.
- **Found by.** Seed 6500007 of the simulation. Other changes gave that another story, so the same failure was traced in a variant of 6500004 that narrows all links twelve times.
- **Cause.** The suspect link was compared only with those that had carried about as much. One of them had done so just before the slowness began, and nothing since, so it passed for quick.
  Of the 29 links among the other workers, 25 had been as slow as the suspect, but most of those had carried too little to count.
- **Fix.** Nobody is blamed if over a third of the links among the other workers have been as slow, however little they carried (`control/leader/narrow_links`).
- **Cost.** A worker whose links alone are narrow stays while that many others are as slow for another reason.
- **Still open.** If all links turn narrow when only one worker has anything left to send, that worker can be blamed.
- **Tests.** The stories of narrow links in `control/scenarios/slowness.rs`.
