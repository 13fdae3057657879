# A sound worker was left out as all links slowed down, or recovered

- **Showed as.** Seeds 6510022, 6510048 and 6510099 of the simulation: all links were narrow for ten seconds, and one worker was blamed.
- **Found by.** A hundred fresh seeds with slow workers.
- **Cause.** Links were compared by their mean rates since the last commit. One that had carried most of its bytes before the slowness began, or after it ended, passed for quick.
- **Fix.** A link is quick only by the reading that it spent longest on, among those up to when the suspect was last slow (`control/leader/fail_slow`).
- **Also checked.** A link that alone is narrow is found as soon as before.
- **Cost.** The leader keeps each reading until the next commit, in place of their sum.
- **Tests.** Seed 6510022, among those that once failed.
