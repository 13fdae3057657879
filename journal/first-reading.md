# A first reading of the manual and the known issues

**The problem.** The documents were written with the code in view, so nothing showed whether a newcomer could use them. Tests run the manual's SQL, but not its operating steps.

**The check.** A model that had seen nothing else of the project read the README and the manual, and followed them on real processes on one machine. It then wrote one sentence for each known issue, saying when it happens, what a user sees
and what to do. Only afterwards did it open the tests and the journal, to mark those sentences. No person took part, and the same model marked its own answers and rewrote the text. The new text has had no second reader.

## The manual

The reader ran chapters 2 to 7, with Kafka, PostgreSQL, a bucket and an Iceberg catalog. On a cluster with TLS, etcd and a bucket, it ran an upgrade from `7216076e`, backups, a restore, `rebuild-log`, PgBouncer and Prometheus,
and it added and drained a worker. It did not run systemd, Kubernetes or Grafana, and saw alerts only as pending. It met no wrong answer and no lost write. These steps failed as they were written:

| step | what happened | what the manual now has |
| --- | --- | --- |
| going from one chapter to the next | Names clashed, such as `revenue`. | a new folder for each chapter |
| PgBouncer | Its default is no TLS, which the cluster refuses. | a configuration |
| a restore to `etcds://` | It needs the `--tls-*` flags. | the access that each command needs |
| a rehearsal in the shell that had connected to production | `seamline up` obeys `PGSSLMODE`, so it kept waiting for its own nodes. | a warning; the cause is not fixed |
| `seamline status` while etcd is down | A cluster with users takes no SQL login then. | that symptom |
| the upgrade's last step | It compared with a result that no step had recorded. | that step, and commands for systemd, whose order was tried on plain processes |

## The known issues

| of 67 issues | |
| --- | --: |
| explained correctly at first | 58 |
| not understood | 6 |
| misread: which table of a broadcast join grows, when a foreign key blocks two sinks, and costly rows as skew | 3 |

The 58 is generous. The sentences were short, and some could be checked only against the row itself, as it has no test or its evidence was not opened.
The rows that failed named a mechanism without introducing it, as in "keep their turns" or "all its threads for files". Those nine were rewritten, with about ten others that had needed a second look.
The page now defines admission, backpressure, probes, second homes, neighbours, broadcast joins and multi-statement queries. About half of [the limits](../docs/limits.md) were rewritten in the same way.
