# The whole day on 24 machines

## The questions

Written before the runs. On one machine, workers share their cores and their page cache, no byte crosses a network, and 32 cores carry a quarter of this load at most.

1. **Four workers, two bucket hosts.** What do a worker's true share of rows and changes cost the bucket and the network, in cores, bytes and disk? Does `deploy/role` work as changed? This sizes the next.
2. **24 workers of 4 cores,** with 42M rows and 25,000 changes a second each. Do the 5 s hold when the slowest of 24 unequal machines paces each epoch, and the survivors of a loss gain no cores? What would 120 need?
3. **The same 24.** Is anything acknowledged lost when all nodes and etcd lose power at once? One machine can't drop unsynced writes.
4. **The same 24 again,** after the fixes below. Do handovers now end, and does a cluster with real links get over a lost worker?
