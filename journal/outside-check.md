# The promises, checked by another hand

`tests/outside` checks [the promises](../docs/promises.md) as a user would meet them. It was written from the documents, by someone
who wrote none of the engine, and shares no code with it or with [`seamline chaos`](chaos.md).

```sh
cd tests
SEAMLINE=../target/release/seamline python -m outside --seed 1 --faults 42 --workers 3   # about six minutes
python -m outside --bucket --without usurper deepener   # on SeaweedFS and etcd; without two of the clients
python -m outside --judge HISTORY --doctor              # judge a history again, then falsify it in 29 ways
```

It exits with 1 if a promise is broken, and leaves the history and the nodes' logs in a temporary folder. A seed fixes the choices, not the timing.

- **Nodes** are processes, and so are their links, which can be silenced or reset.
- **Faults:** kills of one node, several or all; pauses; wiped and damaged folders; rolling restarts, drains and joins; a node cut off
  from those who dial it, from the store or from the log; outages of either; crashes of the PostgreSQL that is followed and fed.
- **Clients** record what they send and get: Flight producers, SQL writes, blocks with DDL, views that are created, replaced and
  dropped, changes to tables under streams, subscribers, sinks, followed tables, backups, and users.
- **Checks** read only the history. SQLite recomputes each answer from the batches up to that answer's offsets.
- **Times** are reported, and fail no run, but for the minute that a recovery may take.
