# The commit log

**Problem.** Commits and leadership need one compare-and-swap, on a laptop and in production, that a process paused at
any point can neither block nor cheat. Every `SELECT` reads it.

**One register, not a log of entries.** Only the latest entry matters, so a backend implements just `read` and `swap`.
The format version, the checksum and the resolution of a swap in doubt are written once, above them. A swap in doubt is
repeated until it is decided. If it then loses, reading back tells whether the winner was our own first attempt.

## In a folder

| option | why not |
| --- | --- |
| a file lock around read and write | a leader that is stopped while it holds the lock blocks its successor for ever |
| numbered files, made by hard link | once file `n` is trimmed, a leader that slept since `n - 1` links it again, and believes that it won |
| the same, checking after the link | right, but a loser's entry exists for a moment, and every reader has to know why it can be ignored |

Chosen: entry `n + 1` is prepared *inside* the folder of `n` and renamed out of it, and folders are trimmed oldest
first. A number is free again only after the source of every rename to it is gone, so the kernel does the fencing.

A reader can see a rename before its writer has synced it. It could then serve an epoch that a power loss takes back,
so it syncs the folder itself, once for each number. These options were reasoned about; only the chosen one was built.

## In etcd

One key, whose value opens with the entry's number. (At first the key's version was the number, but a rebuilt log must skip numbers.)
No lease and no election: see [recovery](recovery.md).

The plan was the `etcd-client` crate. Its build script runs `protoc`, and finds it only through the environment, which
one crate can't set for another. So `cargo build` would fail on a fresh machine, and a vendored `protoc` doesn't help
without a wrapper script. We need two calls, and Flight already brings tonic and prost, so their eight messages are
declared by hand. The cost: no TLS and no authentication to etcd until we add them.

## When the log loses entries

**Problem.** With etcd restored from a snapshot 2 s old, the cluster started silently, forgot acknowledged rows and deleted their
objects. With an older one, or none, it never served again, though the bucket was whole.

| option | cost for each commit | why not |
| --- | --- | --- |
| compare the log with the names of the bucket's objects | nothing | a crash leaves uncommitted objects that look just the same, and there is no record to rebuild from |
| find the last complete set of manifests | nothing | needs the catalog and ownership in each manifest, and a read of every object's head; can't tell that a set was called off |
| copy each entry to the bucket after the swap, before acknowledging | one `PUT` | reads and writes in doubt learn of commits from the log, so they could see one that has no copy yet |
| **copy each entry before the swap** | one `PUT` | chosen |

A copy made first may never have been decided, so a log that is one entry behind looks like a leader that died between the two steps.
Both are settled in the same way, as in Paxos: whoever finds such a commit appends it. Two entries behind can only be loss. That stops the
cluster, since the cause may as well be a wrong `--meta`, and `seamline rebuild-log` is the operator's word that it isn't.

Reads don't pay for this. A worker that hears the leader announce commits compares the log with those; only one without a leader lists
the copies, of which about twenty are kept. What we gave up: a leader now needs the bucket for every commit and not only for DDL, and a
worker with neither leader nor bucket no longer serves cached rows. These options were reasoned about; only the chosen one was built.

## Readers of a log that was given up

**Problem.** A site that is cut off from the bucket sees just what it sees in an outage of the bucket, and nobody can tell it that its log has been
rebuilt elsewhere. So either it stops reading in both cases, or a rebuild lets it serve old epochs.

| option | why not |
| --- | --- |
| the rebuild also writes to the old log | that is out of reach when it matters |
| the operator vouches that the old site is down | the same |
| each read asks the store | a request for each read, and none in the shortest outage |
| trust the log for a while after a commit is announced | the announcement may be held up for any time after the leader's look at the store |
| **a lease, from the barrier of the last commit or the start of the worker's own look; a rebuild waits it out** | chosen |

The lease is 10 s, so that a sound cluster never asks the store for it. It rests on the rates of clocks, and not on their readings: either the monotonic or the wall clock must keep going. A rebuild can't tell
whether its log is the old one, so it always waits. Asking for each read was [tried later](bugs/old-site-after-a-rebuild.md); the other options that lost were only reasoned about.

## Compacting etcd

etcd keeps every value of the key unless its operator has set a flag. With a quota of 2 MiB, 2,000 commits filled it, and all writes stopped; the default of 2 GiB lasts for days.
These options were reasoned about, and only the chosen one was built.

| option | why not |
| --- | --- |
| compact to the latest revision | A compaction is of all keys, so it breaks the watches of a program that shares etcd and lags by a moment. |
| always keep some minutes | A small quota is full sooner. |
| never compact a shared etcd | Two clusters would leave it to each other. |
| **compact after each 128 KiB written, but not past another program's write of the last 5 minutes** | Chosen. A shared etcd needs room for those minutes. |
