# Generated keys

An `INSERT` of a key that exists replaces its row. A key that `serial` has made must not, and only the key's owner, inside an epoch, knows
whether it is free. So a put marks its generated rows. The epoch applies it after its other puts, and only if no owner refuses one of those keys
(`dataflow/write/generated`). A refusal is a conflict: the statement takes new numbers, or its block gets `40001`.

| option | why not |
| --- | --- |
| Look the numbers up at the statement's snapshot, and no more | It misses whatever commits later. It stays as the way to make refusals rare. |
| Make each such put an `ON CONFLICT` edit | An edit goes to every worker, takes a round of its own, and has a smaller limit than a `COPY`. |
| Fail with `23505`, as PostgreSQL does | The client didn't choose the key, and another number serves it as well. |
| Have explicit keys advance the counter | Streams write keys without asking the leader, and one high key would use the column up. |
