# Independent tests of `586a21a3`

Three testers, all models, had the code, the promises and the known bugs for under an hour each. The machine was crowded, so they judged answers and not time.

| part | covered | found | not covered |
| --- | --- | --- | --- |
| the core | 3,700 comparisons of rewrites with PostgreSQL; 5,900 statements by odd keys; over 16 workers in three zones under faults; a table beyond memory; racing DDL | No wrong answer. Two kinds of plan are kept when their data outgrows them. | shedding by overload; where second homes lie |
| clients and connectors | JDBC's batches; cut links; 20,000 inputs of `COPY`; 7,800 queries on collations; rights over HTTP; failovers of PostgreSQL 17 | Seven bugs. A followed table missed two kinds of restore; Avro was read by another context's schema; `CREATE TABLE AS` lost a row under `SERIALIZABLE`. | files with mixed schemas; `SINCE` before a grant |
| the operator's tools, and all promises | 116 faults under load; 388 upgraded clusters; 100 restores; the deployment with TLS, on three network namespaces | Nine. A replica of the bucket took the original's sinks; two ways to a confirmed backup that can't be restored; a machine that is installed anew leaves etcd a member short. | systemd itself; 31 of 168 promises, mostly of overload and time |

Of the other promises, 107 held, ten held in part, seven were tried only by the project's own tests, and thirteen were broken, by these finds or by known bugs.
Random faults under a plain load found nothing new. [bugs/](bugs/README.md) has what was fixed, and [the known issues](../docs/known-issues.md) the rest.
