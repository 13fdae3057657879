# A newer table took TLS away from an older one

- **Showed as.** A table with `ssl_ca` followed a server without a certificate, once a second table of that database had been created
  without the option.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Tables share their slot's connections, and the slot had the newest table's whole settings.
- **Fix.** The slot gives only the password. A session's connections meet what each of its tables asks, so a certificate must pass every
  table's authorities (`Database::shared_by`).
- **Also checked.** `REFRESH TABLE` had the same hole. A table that joins while a session starts makes it start again. `ssl_ca` with
  `sslmode=disable` was accepted and ignored, and is now `22023`. Kafka tables and sinks share no connections.
- **Cost.** A new table no longer replaces the older ones' authority: one whose `ssl_ca` no longer fits keeps its database's tables `down`
  until it is dropped.
- **Tests.** `test_a_table_with_ssl_ca_is_always_verified_whatever_newer_tables_say`.
