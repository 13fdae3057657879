# A sound worker was left out as all links slowed down, or recovered

- **Showed as.** Seeds 6510022, 6510048 and 6510099 of the simulation: all links were narrow for ten seconds, and one worker was blamed.
- **Found by.** A hundred fresh seeds with slow workers.
- **Cause.** Links were compared by their mean rates since the last commit. One that had carried most of its bytes before the slowness began, or after it ended, passed for quick.
- **Fix.** A link is quick only by the reading that it spent longest on, among those that came before the suspect's last slow one began (`control/leader/fail_slow`). A first version went up to that one's end, and failed seed 6510115.
- **Also checked.** A link that alone is narrow is found as soon as before.
- **Cost.** The leader keeps each reading until the next commit, in place of their sum.
- **Tests.** Seeds 6510022 and 6510115, among those that once failed.
