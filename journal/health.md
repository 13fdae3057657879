# Health

**Problem.** Every commit waits for every member. Heartbeats and a `HEAD` to the store showed that a worker lived, but not that it could work. One whose disk
hung, whose path dropped large packets, or which had lost etcd stayed `active`, and nothing committed again. Yet a wrong suspicion costs a recovery, and a
worker that is late may only have more to do.

**Chosen: real work raises the doubt, and equal work decides** (`control/leader/health`).

1. Each worker watches its real requests to the store, the log and its disk (`store/watch`). One that fails, or takes over a second, is a *doubt*.
2. The leader has that worker make a *probe* of the same kind: store an object among the real ones and read it back; read the log; touch the file that hangs. Probes run
   on the network's threads and have a fixed size, so neither skew nor busy threads fail them. If small probes pass while large requests keep failing, the probe takes their size.
3. If the probe fails, two other workers make it too. The worker is *unfit* only if it fails for 3 s more while they pass, before and after. It gets 2 s for
   each request, or three times what they need. So a store that is down or slow for all is nobody's fault.
4. It then *owes* that probe. It is told so, says so at `/ready` and to streams, and is back 3 s after it has passed. A newcomer owes one of each kind.
   It has as long for that as it had when it failed, and 20 s while all the others fail the same probe.

A ping of the store is the one probe that needs no doubt, so that an idle scanner's loss is found too. A process that hardly runs has no request to doubt, so a member that
keeps a commit waiting for a second is asked to wake from ten short sleeps. Schedulers favour a thread that has slept, so one that is only busy passes. From a fault to the next commit takes about 7 s.

**A read that fails** may do so for its object alone, as when a proxy throttles some names. If it may be holding up a commit, the probe is therefore to read a byte of
*that object*, and the witnesses read the same. One that nobody can read leaves nobody out. Only one object is looked into at a time, as in an outage each worker names another.
The probe also passes once its object has been collected, which shows nothing. So a worker that has failed no other probe then stays out for 15 s, and twice as long each time, up to ten minutes.

**Paths** have two ends, so there the blame goes to whom the failures have in common, [as before](recovery.md). But a check now sends 32 KiB each way, and is also
made when a link between members falls silent, or when generations keep failing. A node swaps as much with its leader before it is admitted.

**Objects that go elsewhere** fail no request, and only the leader can tell. Once it has missed one, it has each node store an object in order to be admitted.

| option | why not |
| --- | --- |
| leave out whoever is last at a deadline | it can't tell skew from a fault, and the partitions that made one worker late then make the next one late. In an epoch all wait for the slowest, so nobody is last |
| leave out a worker whose real requests keep failing while the others' succeed | the others read other objects. One that is bad for all would have each of its owners left out in turn |
| all workers make all probes all the time | two requests of the store and one of etcd, each second and for each worker, and a fixed probe still misses a hung file or a limit on size |
| a probe of 1 MiB while large uploads are overdue | tried. It restored freshness when one worker had 200 kB/s to the bucket. But a probe shares its link with the real uploads, and the witnesses' links may be idle. With 800 kB/s for each of three workers, one row of 13 MB had a sound worker left out, and its write failed; without the change it commits. Uploads would have to pause for the probe. Links between peers are shared in the same way, and nothing has been tried for them |
| a worker resigns by its own judgement | in an outage all would |
| try a worker again in a generation | each try stalls commits for 6 s |
| bypass a disk that hangs | a thread may already be stuck in `open`, and the worker would then read everything from the store, unnoticed |

**A standby** that reaches no node took every leader with slow commits for gone. It now also waits for the leader's pulse in the store to stop. After 30 s without
a commit it tries anyway, as the workers may all have moved.

**A stall is explained** whether or not anybody is to blame (`control/leader/stall`): the leader knows which reports are missing, and has each worker's doubts.

**Left out.** A worker that passes its probes in 2 s stays a member, even if its processor or its link is ten times slower than the others': it slows commits and
doesn't stop them, and it can't be told from one that is busy. Nor is one left out that fails every generation for a reason of its own, outside these three services and its links. The stall then names it, and the reason.
