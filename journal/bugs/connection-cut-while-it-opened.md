# A connection to PostgreSQL that was cut while it opened was reported as a wrong option

- **Showed as.** `CREATE TABLE` got `22023`, which says to change the statement, if its connection was closed or reset before the login had ended, or couldn't be made. `CREATE SINK` got it for any broken connection.
- **Found by.** A model that read the code for what could fail a run of `seamline chaos --sources`.
- **Cause.** A lost connection had the same internal code as a wrong certificate, so the two were told apart by whether the login had ended. Sinks didn't tell them apart at all.
- **Fix.** A server that lacks the TLS or the login that the options ask for has a code of its own. One function, `for_client` in `connectors/postgres/connection.rs`, gives `08006` for every error that may pass, and `22023` for the rest.
- **Also checked.** `ALTER TABLE` and `REFRESH TABLE` share the lookup. A server that is starting or out of connections, or a deadlock there, now gives `08006` too. Kafka's definitions are unchanged.
- **Cost.** A mistyped host or port gives `08006` and no longer `22023`, as it looks like a server that is down.
- **Tests.** `test_a_connection_that_is_cut_at_any_step_is_not_blamed_on_the_options`.
