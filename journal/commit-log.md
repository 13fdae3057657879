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

One key, whose version is the entry's number. No lease and no election: see [recovery](recovery.md).

The plan was the `etcd-client` crate. Its build script runs `protoc`, and finds it only through the environment, which
one crate can't set for another. So `cargo build` would fail on a fresh machine, and a vendored `protoc` doesn't help
without a wrapper script. We need two calls, and Flight already brings tonic and prost, so their eight messages are
declared by hand. The cost: no TLS and no authentication to etcd until we add them.
