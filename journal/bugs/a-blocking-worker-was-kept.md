# A worker that blocked all commits was kept, and its upload had no deadline

- **Found by.** A run on 120 machines. A model that read the code found the other forms.
- **Showed as.** One worker's upload hung, and nothing committed for 112 s, until the worker was killed. The leader said "it keeps its partitions, as another worker has gone for slowness in the last five minutes".
- **Cause.** The objections that keep a slow worker also kept one that had stopped all commits. And nothing but eviction could follow a hung upload: each retry had the same name.
  A worker whose real uploads failed while its probes passed, or that passed them and ended no epoch, was never left out at all.
- **Fix.** [Each wait has a deadline and a next step](../commit-deadlines.md): another request, another name, another generation, and only then another worker. No objection applies once commits have stopped for 5 s.
- **Also checked.** The leader's catalog, its copy of the log and its lookups could hang on one name in the same way. So could a worker's probes, which had one name for life, and would have kept a sound worker out.
  A merge, a backfill or a load whose upload was stuck never ended; the generation now does, with a commit.
  A generation's last commit, as before a handover, was not judged at all. Witnesses that had failed were never asked again for the same upload.
- **Cost.** A stuck name costs a recovery. More than a third of the workers can be out, if each has stopped commits. An upload that is over a second late is sent again under another name, up to three times.
  An epoch in which one worker computes for 30 s while the others wait is given up once. The store can have several copies of one entry of the log, and catalogs under eight writers' numbers.
- **Tests.** `crates/node/tests/cluster/deadlines.rs`, and all but the first two in `tests/faults/test_bucket_deadlines.py`.
