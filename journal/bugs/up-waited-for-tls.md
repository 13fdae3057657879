# `seamline up` waited for TLS from its own nodes

- **Showed as.** In a shell that had `PGSSLROOTCERT` set for a production cluster, `seamline up` served queries, but printed only "Still waiting for the nodes". `seamline status` failed too.
- **Found by.** [A first reading of the manual](../first-reading.md), whose chapter on deploying exports that variable.
- **Cause.** Seamline's own tools take a root certificate from the environment if a URL names none, and then insist on TLS.
- **Fix.** The URL of a worker that `up` has started without TLS gets `sslmode=disable`, in `up`, `status`, `backup`, `demo`, `bench` and `chaos`.
- **Tests.** `test_a_local_cluster_ignores_the_certificate_of_another`.
